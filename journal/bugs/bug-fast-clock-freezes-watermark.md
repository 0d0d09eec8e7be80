# A founder's fast clock froze the watermark in the future

Found by an independent model test of disks and clocks. It stayed 30 days ahead on every node, and hid any lag.

**Cause.** At `init` and after an override there is one voter, whose clock counted as the majority. A watermark never
falls.

**Fix.** A cluster of three or more takes the median of at least three clocks, with those of learners if needed.

**Cost.** Until a second voter answers after an override, the watermark lags by the length of the outage, and so does
expiry. A watermark that an earlier release left in the future stays there: lowering it would reorder snapshots.

**Test.** `watermark_ignores_the_fast_clock_of_a_founder_or_of_a_sole_survivor` in
`crates/catalog/tests/cluster/commits.rs`.
