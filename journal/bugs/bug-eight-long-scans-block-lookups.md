# Long scans blocked short queries

**Found by** an independent model test of stress.

**Symptom.** Beside eight long funnels, a lookup in another dataset timed out.

**Cause.** Scans took eight slots in order of arrival, before the thread pool could prefer short ones. Also, the pool cannot
preempt a task, so as many bots as threads blocked it.

**Fix.** A scan runs without a slot once none has changed hands for 0.5 s. While every thread is in a task older than 0.25 s, a
scan with little service so far runs on an extra thread.

**Rejected.** Running a waiting task inside the long one: if that task is long too, the outer one cannot be cancelled.

**Cost.** A node can briefly run more scan threads than `--threads`, one for each admitted scan.

**Test.** `checks/regressions/availability/eight_long_scans_block_lookups.py`; `a_scan_does_not_wait_for_long_scans`;
`a_short_job_runs_while_a_long_task_occupies_every_thread`.
