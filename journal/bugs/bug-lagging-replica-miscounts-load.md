# A lagging replica miscounted a load

**Found by** an independent model test of the write path.

**How it showed.** With one node paused across an erasure, a load reported its new events as replaced.

**Cause.** The commit took the largest count of each range, although a store that has missed a deletion has more events.

**Fix.** Each store reports the sequence at which it counted, and the commit takes the newest.

**Cost.** None measured.

**Test.** `the_counts_of_a_range_are_those_of_its_most_advanced_store` in `crates/cluster/src/load/commit.rs`.
