# A frame counted twice under another `date_order` if its slices differed

**Found by** a tester of the clients.

**How it showed.** After `--memory-limit` was raised, 500,000 rows were loaded again with `mdy` in place of `dmy`, and not refused. A decoded dictionary has the same effect.

**Cause.** The digest that detects other timestamps was recorded under the bounds of its slice, which depend on a node's memory and on the frame's encoding.

**Fix.** A digest is a sum, so the commit adds those of a frame's slices, and records the total under the frame's fingerprint. Until then they stay apart, so that a repeated slice changes nothing.

**Cost.** One load must have all rows of a frame, as it does with the Python client. A frame takes one of the remembered files, not one for each slice.

**Limit.** A frame in which every row has an `event_id` has no fingerprint, so it is still known only by the bytes of its slices. So is a frame that release 0.5.0 has loaded.

**Test.** `test_reread_of_split_frame.py`.
