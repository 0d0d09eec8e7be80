"""A restart during the scan after an upgrade rounds the time range of the new release's feed, so distinct events count once.

Steps: 0.3.0 loads a million clicks of November 1 and 9. After the upgrade, slow reads prolong the scan for rounded ranges, as a
larger dataset would. A feed sends purchases of November 30 for 90 s, without ids and with the cost 2.5. The node restarts, and the
scan ends. Two late purchases then arrive that differ only in their cost, 0.0000011 and 0.0000012.
Got: both are acknowledged, and they count once. `rounded_ranges` covers the feed for good.
Expected: both count. 0.3.0 wrote neither that event type nor that day, and had no open load. A dataset keeps the comparison to six
places only "where they wrote rows with a decimal and no `event_id`" (docs/loading.md, Columns).
Cause: nothing retains the snapshot `RangeScan::last_sequence`. Once it has expired, `list_scan_sequences`
(crates/cluster/src/rounded_ranges.rs:213) falls back to a later one, which has the feed's rows.
Control: the node does not restart.
Needs: `cc`, and the release in USERSEQ_RELEASED_BIN.
"""

import time

from slow_range_scan import SlowScanCluster

from harness import IS_CONTROL, run_case

FEED_SECONDS = 90


def case() -> None:
    with SlowScanCluster() as cluster:
        cluster.upgrade_with_slow_reads()
        for second in range(FEED_SECONDS):
            cluster.send_batch(f"bob,{1796032800 + second},purchase,2.5\n")
            time.sleep(1)
        cluster.finish_scan(should_restart=not IS_CONTROL)
        cluster.check_late_purchases(FEED_SECONDS)


run_case(case)
