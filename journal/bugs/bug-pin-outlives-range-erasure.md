# A renewed pin outlived the erasure of a range

Found by an independent model test of leads from other tests. It still exported the events after 13 hours.

**Cause.** The limit of 12 hours counted only erasures of users.

**Fix.** It counts every deletion in the dataset.

**Cost.** With a time to live, an export or backup can fail once it has run for 12 hours.

**Test.** `a_deletion_by_time_limits_pins_and_replacements` in `crates/catalog/src/state/purges.rs`.
