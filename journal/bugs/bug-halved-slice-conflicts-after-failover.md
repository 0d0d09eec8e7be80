# A slice that was halved after a failover failed its load

**Found by** a tester of the clients.

**How it showed.** The reply to a staged slice was lost, a node with less memory refused the retry, and the first half got 409.

**Cause.** The half had the index of the whole slice, in the same attempt.

**Fix.** A conflict after a split starts a new attempt with the smaller slices.

**Test.** `test_split_slice_after_failover.py`.
