# Uploads that waited for memory blocked their connection

**Found by** running `measure_memory.py` on 20 cores.

**How it showed.** Over TLS and under a limit of 400 MB, a load with 20 or 24 threads failed with "no part of the body arrived for 30s".

**Cause.** A client sends all its slices on one HTTP/2 connection. Eight that waited for memory, with 4 MiB unread each, filled its window of 32 MiB. The slice that had the memory could then not arrive.

**Fix.** A client's stream has a window of 1 MiB, and its connection 256 MiB.

**Cost.** One upload sends at most 1 MiB per round trip. Over 255 waiting uploads on one connection still block it until their timeouts.

**Test.** `resources/test_waiting_uploads_block_connection.py`.
