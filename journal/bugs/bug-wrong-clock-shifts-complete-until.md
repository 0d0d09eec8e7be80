# One wrong clock shifted `complete_until`

**Found by** the project's simulation.

**Cause.** A node decided by its own clock, clamped to a minute after the watermark, which events are in the future.

**Fix.** That of [relative times](bug-wrong-clock-shifts-relative-times.md): a node corrects its clock by those of two other members.

**Test.** The script, which fails on 0.3.0, and the test in `crates/cluster/src/context/clock.rs`.
