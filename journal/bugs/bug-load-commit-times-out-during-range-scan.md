# A load failed during a long scan for rounded ranges

**Found by** an independent model test of upgrades. With slow reads, the first `load` gave up after 240 s and stayed open.

**Cause.** `request_ranges` reported a scan that still ran after `bulk_rpc_timeout` as `partition_unavailable`, and the client stopped after its
second attempt. Two later limits, found by reading, had the same effect: the waiting load expired after an hour, and Python's commit timed out.

**Fix.** A replica answers every 20 s that its scan is running, and the caller fails only if no replica does. An open load does not expire during the
scan, and its idle time starts again at the end. Python repeats a commit that began during the scan and has timed out.

**Cost.** An abandoned load keeps its disk space until an hour after the scan. Each Python load sends one more request.

**Tests.** `load_commit_times_out_during_range_scan`, `the_idle_time_of_a_load_starts_at_the_end_of_the_scan` and
`test_only_a_commit_that_times_out_during_the_range_scan_is_repeated`.
