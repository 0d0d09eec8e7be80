# A slow clock during a restart stopped expiry

Found by an independent model test of disks and clocks. The cutoff fell by the clock's error, and then advanced too slowly
to recover.

**Cause.** [A silent voter counted as the earliest clock](bug-slow-clock-beside-dead-voter-stops-watermark.md).

**Fix.** For expiry it counts as the newest watermark. A cutoff that an earlier release has set back recovers when the time
to live is changed.

**Cost.** None.

**Test.** `expiry_ignores_a_slow_clock_beside_a_dead_voter` in `crates/catalog/tests/cluster/commits.rs`.
