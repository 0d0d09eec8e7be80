# Concurrent loads with a date property commit one a second

Open. **Found by** an independent model test of the queue of load commits (fe48f5f7). It raised the time of 24 loads of two rows from 10 s to 23 s.
Beside twelve loads, a feed without ids and with a date property waited 26 s in total, and with 0.3.0 not at all.

**Cause.** Each commit holds the queue, and then the feed's rows, until the replicas have compared its load with the earlier commits. The queue
stays, because without it events counted twice.

**Failed attempt.** The guess was that a replica notices an applied commit only at its next retry. Waking it at once changed neither time.

**Tests.** `concurrent_loads_commit_once_per_second` and `queued_loads_stall_feed` are expected to fail.
