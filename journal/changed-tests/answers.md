- access/test_tokens.py::{test_dataset_token_cannot_read_s3_location_of_another_dataset,test_s3_load_accepts_dataset_token} -> same names: nodes now get --allow-location ads=s3://..., since a bare location no longer serves dataset tokens; the first also checks all three endpoints, backup/restore/export, and that S3 gets no request.
- workbench test_the_breakdown_follows_the_first_step -> test_a_breakdown_stays_at_step_1_and_follows_a_later_step: the old test asserted the bug (row 1 of the workbench faults).
- workbench test_a_new_step_is_not_held_..., test_a_held_computed_property_without_values_is_named -> same names: they expect the server's warning where it now exists; the second still checks the page's own warning, for a regex that never matches.
- commands documentation::a_lookup_table_gives_spend_and_revenue_per_advertiser -> queries/test_recipes.py (3 tests): the recipe was wrong; the new ones check the printed numbers and random events.
- deletion test_override_quorum_keeps_erasure (xfail) -> test_override_quorum_warns_of_lost_erasure_that_can_be_repeated: keeping it is impossible; the required outcome is the warning.
- engine conformance check_warnings: stricter; a type that only deleted or later events have must now get its warning.
- commands consume::{retention_is_a_loss_only_if_...,faults::a_marker_in_place_...,faults::a_marker_of_another_topic_...} -> same names, with check.crcs=false: librdkafka's built-in broker writes markers with CRC 0. The Python broker's transaction tests have real CRCs.
- data_plane purges::pins::a_late_request_* (2) -> same names with 1,023 other pins, plus a_pin_beyond_the_limit_is_refused_until_another_is_released: the unrecorded 1,025th pin that they used is now refused.
