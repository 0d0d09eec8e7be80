# Two events a second of a bot with ties stopped the visibility of all datasets

**Found by** an independent model test of the limits.

**How it showed.** Beside 8 million ties, 80 single rows kept an event of another dataset invisible for over 120 s.

**Cause.** With a key or without ids, every epoch hashed and sorted all stored ties, and then read them again for repeats.

**Fix.** Large ties have [cached indexes](../large-ties.md). The event is now visible after 0.4 s.

**Cost.** 8 bytes of the cache for each tie and index, in the spans that live rows reach.

**Test.** `test_tied_bot_delays_visibility.py`, `large_ties.rs`.
