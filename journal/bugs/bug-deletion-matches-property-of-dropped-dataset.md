# A deletion could match another property

**Found by** an independent model test of the core, from reading the code. It was shown in a test of the cluster crate, not on real
processes: the window is between two reads of the catalog.

**Cause.** The HTTP handler parses the matcher, which holds property indexes, and `delete_events` then resolves the dataset's name again.
After a drop and a creation in between, the index named another property, whose events were deleted.

**Fix.** `delete_events` resolves the properties in the dataset that it deletes from, as exports already did.

**Test.** `a_matcher_that_was_parsed_for_a_dropped_dataset_selects_properties_by_name` kept 0 of 5 events without the fix.
