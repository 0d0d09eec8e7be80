# A chain of windows exceeds the memory limit

**Found by** a tester. It is open, and 0.5.0 has it too.

**How it shows.** 18 `WITH` queries that each take a running maximum grow a node of 400 MB beyond 800 MB in under three seconds, on 200 events. With user ids of
up to 12 bytes the node needs 36 MB. The limit on expressions used to refuse chains with two windows in each step, and now admits them.

**Cause.** Not confirmed. The threshold of 12 bytes suggests that each window concatenates slices of a string view array, which multiplies its list of buffers.
No budget counts that list.

**Test.** `sql/test_chain_of_windows.py`.
