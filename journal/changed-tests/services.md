- cluster data_plane: row_locks.rs, queries.rs an_event_lookup_* / a_large_event_lookup_* -> deleted; they test only the removed lock and lookup RPCs. The outcome (no double count) is identity's overlap tests.
- server events.rs an_idempotency_key_is_bound_to_its_events -> ..._to_its_body; reordered rows under a used key now get 409, since the key is bound to bytes.
- server request_contents.rs a_batch_of_null_words_can_be_repeated_in_another_order_and_format -> a_batch_key_is_bound_to_the_decompressed_bytes_of_its_body; same reason.
- userseq readings.rs every_path_finds_one_old_row_... -> every_path_refuses_an_overlap_of_one_row_...; same refusals, now by the overlap check, whose message names `append`.
- server refusals.rs a_commit_is_refused_only_if_* (2) -> a_commit_is_refused_if_a_batch_has_stored_its_event_*; same inputs, all now 409, as an undeclared feed and file overlap whatever the values.
- server events.rs: 7 tests of per-write source columns (columns_of_two_writes_never_share_a_property ... a_plain_and_a_punctuated_column_of_one_load_conflict_in_any_order) deleted with the endpoint; the new outcome is parsing's aliases.
- python test_loads: test_a_key_of_an_earlier_release_* (2) deleted with the legacy fingerprint; test_all_slices_of_a_frame_settle_a_number uses a dataset per case (the separator is now stored); test_slices_do_not_read_a_number_in_two_ways uses frames that prove both separators (it simulated the 0.3.0 client).
- kafka test_only_refused_messages_of_two_naming_styles_become_dead_letters, test_overlap_with_load_does_not_stall_consumer -> test_two_naming_styles_cause_no_dead_letters, test_overlap_with_load_stops_consumer_until_declaration; an overlap stops the consumer instead of making dead letters.
- kafka test_first_message_decides_column_of_property, test_feed_does_not_merge_two_currencies_in_new_dataset, test_message_order_does_not_decide_punctuated_column -> test_only_alias_decides_punctuated_column; test_feed_fills_property_with_and_without_its_sdk_prefix, test_later_sdk_key_does_not_get_nightly_file_refused -> test_feed_and_nightly_file_fill_property_...; punctuated names need a stored alias.
- kafka tests that load and then consume the same times (bot, many similar events, refused column, untyped property) declare --append; two xfail marks removed (known issues 5, 25).
- resources/test_downloads: test_large_http_1_0_download_completes, test_stalled_http_1_0_download_does_not_block_others, and the unit tests of the buffer -> test_only_streamed_responses_are_refused_over_http_1_0; the slow, failed and purge variants now run over HTTP/1.1.
- python tests that mix id-less loads and batches declare append or a key; test_only_a_commit_that_times_out_during_the_range_scan_is_repeated deleted with the scan; test_an_index_does_not_change_the_identity_of_events uses one dataset per path.
- WEAKER: python test_loads: a frame with "1.250" in one slice and "2,500" in a later one was refused as ambiguous; now the first slice decides the separator (1.25 and 2500).
- checker check_key_reuse and data_plane concurrent_batches_share_a_segment_...: the accepted repeat is the same body, not reordered or re-split rows (key bound to bytes).
- simulation a_paused_writer_cannot_commit_a_segment_that_was_collected: its second batch now has the first one's event types and times. Otherwise the held catalog request was RecordLiveRows, before any segment existed, and the race never happened. Seeds and timing unchanged.
- consume a_message_that_is_stored_under_another_reading_is_invalid -> ..._stops_the_consumer; the_decimal_separator_of_a_message_invalidates_no_other -> ..._of_the_dataset_invalidates_only_messages_with_another (stored setting); two set-ups declare append / the property.
- regressions/python_client: five tests declare append or a key, or reload the same row order.
