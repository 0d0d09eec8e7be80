# A load after a restart of all nodes had wrong counts

**Found by** an independent model test of the core. A load of 1,000 stored events reported all of them as inserted.

**Cause.** A store that was replaying the log counted at once, since others would count. After a restart all were replaying.

**Fix.** Each count names the commits that it must reflect. A store that was behind counts again once it has them, and the
commit needs an exact count of every partition.

**Cost.** A commit waits until one replica of each partition has caught up, and gets 503 after two RPC timeouts.

**Test.** `a_load_counts_the_events_that_its_replicas_have_yet_to_replay`.
