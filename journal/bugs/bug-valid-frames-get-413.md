# `Client.load` got 413 for valid frames

**Found by** a tester of the clients.

**How it showed.** For a map of 500 keys, a struct of 300 booleans, 256 rows of 600 KB, and a million categorical ids of 300 bytes.

**Cause.** The client sizes a slice by its Arrow bytes and top-level columns, and a node by what they expand to.

**Fix.** The client halves a slice that a node refuses for its size. A better estimate was rejected: it would repeat the node's rules, and move the bounds
of slices that release 0.5.0 has stored, whose ids depend on them.

**Cost.** Each refusal is one wasted upload.

**Limit.** For the same reason, a frame without ids is not split for a node's memory in a dataset of 0.5.0.

**Test.** `test_frame_slice_limits.py`.
