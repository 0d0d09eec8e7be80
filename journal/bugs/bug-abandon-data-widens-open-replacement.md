# A replacement deleted later events after abandon-data

Found by an independent model test of the recovery fixes. A replacement that was open across the loss of an interval
deleted about 500 live events that the old copy had kept.

**Cause.** A store that skips an interval makes all its rows visible from sequence 0, so they were in the replacement's
base.

**Fix.** `abandon-data` aborts the uncommitted replacements of a dataset that loses an interval.

**Cost.** Such a load must be sent again.

**Test.** `a_replacement_does_not_outlast_the_loss_of_an_interval` in `crates/cluster/tests/data_plane/abandonment.rs`.
