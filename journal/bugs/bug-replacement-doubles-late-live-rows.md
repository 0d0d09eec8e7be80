# A range replacement counted the live rows of its commit twice

**Found by** two independent model tests, of the write history and of the clients.

**How it showed.** A late batch that arrived while the nightly replacement was committing was stored beside the file's copies: 1,000 events became 1,100, with no refusal and no warning. A moment earlier the load was refused, and a moment later the rows were dropped.

**Cause.** The replicas counted the overlaps of a load once, when they had prepared it, and nothing compared it with the live commits between that probe and its commit.

**Fix.** The commit records the sequence of the probe. When a replica applies the load, it hides the later live rows that would have been repeats after it (`storage/src/duplicates/late_repeats.rs`). A change of `append`, or a deletion of the load's times, since the probe makes the commit stale.

**What the first fix got wrong.** A second model test found that four deletions a second starved any load, and that a load which gave a stored copy its `event_id` hid no row. A deletion now matters only if the load replaces events and their ids may be ambiguous, and `event_id`s are compared for all rows.

**Limit.** Deletions that are more frequent than a recount still delay such a reload.

**Cost.** Applying a load searches the layers that have changed since the probe and have ties with it. Such a row is visible in the snapshots before the load, and `dataset status` does not count it as dropped.

**Test.** `test_replacement_race.py`, `test_late_batch_during_replacement.py`, `test_late_row_beside_stored_copy.py`, `test_deletions_starve_load.py`, and `late_repeats.rs` of the store tests.
