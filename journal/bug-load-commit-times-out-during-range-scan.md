# A load fails during a long scan for rounded ranges

Open. **Found by** an independent model test of upgrades. With slow reads, the first `load` gave up after 240 s and stayed open.

**Cause.** `request_ranges` reports a scan that still runs after `bulk_rpc_timeout` as `partition_unavailable`, and the client stops after its second
attempt. No fix was tried. The scan has not been timed above 40 million events, so a large dataset may meet this without a slow disk.

**Test.** `load_commit_times_out_during_range_scan` is expected to fail.
