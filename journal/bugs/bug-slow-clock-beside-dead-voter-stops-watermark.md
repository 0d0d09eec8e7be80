# A slow clock beside a dead voter stopped the watermark

Found by an independent model test of disks and clocks. `lag_seconds` grew on every node although commits were visible.

**Cause.** A silent voter counted as the earliest clock, so the median was the slow one.

**Fix.** It counts as the last median, continued by the leader's monotonic clock less 100 ppm. That time has certainly
passed. The result never exceeds every real clock.

**Cost.** While both faults last, the watermark falls behind by 9 s a day, and by the length of each election.

**Test.** `watermark_ignores_one_wrong_clock_beside_a_dead_voter` in `crates/catalog/tests/cluster/commits.rs`.
