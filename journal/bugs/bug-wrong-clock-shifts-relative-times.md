# One wrong clock shifted relative times

Found by an independent model test of the query path. A node that was two days behind counted the wrong range for
`now-12h`.

**Cause.** `now` was the coordinator's wall time.

**Fix.** Each node reads the clocks of two other members every 10 s, and continues the readings with its monotonic
clock. It uses its own clock while that is within 2 s of the median, and otherwise the median, with a warning in the
log. Beside a single reading, the watermark decides. The time of a commit uses the same clock.

Clamping to the watermark was rejected: without a quorum it stops, and would then refute every right clock.

**Cost.** Two small calls per node in 10 s. Queries in the first second of a boot may wait for a silent peer.

**Test.** `one_wrong_clock_shifts_no_relative_time_with_or_without_a_quorum` in
`crates/cluster/tests/data_plane/snapshots.rs`.
