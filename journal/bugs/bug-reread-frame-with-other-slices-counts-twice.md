# A frame counts twice under another `date_order` if its slices differ

**Found by** a tester of the clients.

**How it showed.** After `--memory-limit` was raised, 500,000 rows were loaded again with `mdy` in place of `dmy`, and not refused. A decoded dictionary has the same effect.

**Cause.** The digest that detects other timestamps is recorded under the bounds of its slice, which depend on a node's memory and on the frame's encoding.

**Fix.** Open. The digests must be independent of the slices.

**Test.** `test_reread_of_split_frame.py`.
