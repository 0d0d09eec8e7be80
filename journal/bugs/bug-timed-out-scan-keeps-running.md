# The scan of a bot outlived its timeout

**Found by** an independent model test of stress.

**Symptom.** After a 504, the scan threads stayed busy for a minute, and a count of 100 events timed out.

**Cause.** Cancellation was checked between units and when memory grew, and a bot is one unit. The remaining tasks of a cancelled
long scan also kept their low priority.

**Fix.** Every chunk, search and comparison of tied events calls `abort_if_cancelled`, which unwinds like a refused charge. The
tasks of a cancelled scan go first. With 40 queries on each of three bots of ten million events, the scan threads were idle within
0.1 s of every 504.

**Cost.** One thread-local read and one atomic load per chunk and search; not measured.

**Test.** `checks/regressions/availability/timed_out_scan_keeps_running.py`; `every_read_of_a_user_aborts_a_cancelled_scan`;
`the_tasks_of_a_cancelled_scan_go_first`.
