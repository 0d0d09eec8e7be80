# A chain of windows exceeds the memory limit

**Found by** a tester. 0.5.0 has it too.

**How it shows.** 18 `WITH` queries that each take a running maximum grow a node of 400 MB beyond 800 MB in under three seconds, on 200 events. With user ids of
up to 12 bytes the node needs 36 MB. The limit on expressions used to refuse chains with two windows in each step, and now admits them.

**Cause.** Each window concatenates slices of a string view array, which multiplies its list of buffers.
No budget counts that list.

**Fix.** A batch that enters a window loses its unused and repeated buffers, if an array of views has over seven. Arrow's `gc` was rejected: a streaming window keeps every buffer that
it has seen, so each window of a chain would keep its own uncharged copy of the texts.

**Cost.** One pass over the views of such an array, and a check of its UTF-8. No text is copied.

**Test.** `sql/test_chain_of_windows.py`.
