# Slow senders exhaust a node's file descriptors

**Found by** a tester of the clients.

**How it showed.** Under a limit of 1,024 open files, 472 connections paused within their bodies. The node went out of service, and each got 503. One HTTP/2 connection with 4,200 streams did the same under a limit of 4,096.

**Cause.** Each slow body opens a temporary file, from the half of the descriptors that the limit on connections leaves to the store.

**Fix.** The files take at most 1/32 of the descriptors. Further slow bodies stay in memory, as they do beside a full disk.

**Test.** `test_spool_descriptors.py`.
