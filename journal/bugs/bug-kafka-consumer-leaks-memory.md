# The consumer leaked memory while idle and on every scrape

Found by an independent model test of connectors.

**How it showed.** With 1,000 partitions it grew by 1.6 MB a minute, and by 0.3 MB per scrape.

**Cause.** The two connections that only request metadata had a debug log, and nothing polled their queues.

**Fix.** They have no debug log, and their queues, which still receive errors, are drained all the time.

**Test.** `checks/regressions/clients/kafka_consumer_leaks_memory.py`, on real processes.
