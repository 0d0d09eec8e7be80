# Concurrent loads with a date property commit one a second

Open. **Found by** an independent model test of the queue of load commits (fe48f5f7). It raised the time of 24 loads of two rows from 10 s to 23 s.

**Cause.** Each commit holds the queue until the replicas have compared its load with the previous one. From the code, they notice that they
have applied that one only at their next retry, after a second.

The queue stays, because without it events counted twice. No fix was tried.

**Test.** `concurrent_loads_commit_once_per_second` is expected to fail.
