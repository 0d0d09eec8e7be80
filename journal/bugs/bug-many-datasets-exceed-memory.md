# Many tiny datasets got a node killed at every start

**Found by** an independent test of the limits.

**How it showed.** 1,462 datasets of 100 events took a node with a limit of 400 MB past 800 MB, and so did its restart.

**Cause.** Each dataset has a store of about 32 KB for each partition of a node, and nothing limited their number.

**Fix.** A node creates no dataset once their stores would take half of its memory limit. The check precedes the proposal, so old Raft logs replay
unchanged, and concurrent requests may exceed it by a few.

**Cost.** A new limit: 390 datasets on a single node of 400 MB. Existing datasets beyond it stay.

**Tests.** `resources/test_many_datasets_exceed_memory.py`.
