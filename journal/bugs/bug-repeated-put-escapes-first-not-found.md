# The copy of a request that got 404 was applied

**Found by** an independent model test of the earlier fix for late requests.

**How it showed.** A `PUT` of a table, an audience or a report got 404 because its dataset was missing. Its late copy replaced an
item of the dataset that was created afterwards.

**Cause.** These handlers failed before they proposed `ApplyOnce`, so nothing recorded the key. Erasures, links and the deletion of
a report had the same gap.

**Fix.** All of them resolve the name through `resolve_request_target`, which records the 404 and returns it to every copy for an hour.

**Cost.** One catalog entry for each keyed request to a missing dataset.

**Test.** `a_late_copy_spares_a_dataset_that_was_created_after_its_first_request` in `crates/server/tests/http/repeats.rs`.
