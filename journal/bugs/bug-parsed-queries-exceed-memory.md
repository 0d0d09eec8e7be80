# Parsed queries had no memory budget

**Found by** an independent test of the limits.

**How it showed.** 40 concurrent queries with 64 regexes each took a node with a limit of 500 MB past 1 GB, on a dataset of one event.

**Cause.** A query was compiled before its admission, twice on its coordinator, and again on each node that scanned for it. A flat result compiled it
once more, on a network thread.

**Fix.** The memory is estimated from the text. A large query waits for it on the coordinator, and takes it from the memory of scans on the other
nodes. Parsing a large query never runs on a network thread.

**Cost.** Every regex counts as 1 MiB, although most are far smaller. Large queries get 429 after waiting for 5 s.

**Tests.** `resources/test_parsed_queries_exceed_memory.py`, and `a_reservation_waits_for_room_until_the_timeout`.
