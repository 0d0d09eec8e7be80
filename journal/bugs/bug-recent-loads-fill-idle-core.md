# A day of refreshed audiences kept an idle node's core busy

**Found by** a tester.

**How it showed.** With 1,000 audiences, an idle node used 0.14 cores without other loads, and 0.92 beside 12,000 committed ones.

**Cause.** The catalog keeps a load for a day, and every store read all of them in every epoch to find its oldest retained snapshot.

**Fix.** A node indexes the loads above the log floor by dataset, once for each change. Stores read that.

**Test.** `test_idle_cpu_does_not_grow_with_committed_loads`, which is slow.
