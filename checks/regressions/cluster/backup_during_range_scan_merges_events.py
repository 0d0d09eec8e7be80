"""A backup that begins during the scan after an upgrade rounds the range of the new release's feed when it is restored.

Steps: 0.3.0 loads clicks of November 1 and 9. After the upgrade, slow reads prolong the scan for rounded ranges, as a larger
dataset would. A feed sends purchases of November 30, without ids and with the cost 2.5. A backup begins, and is restored. Two late
purchases then arrive that differ only in their cost, 0.0000011 and 0.0000012.
Got: they count once in the restored dataset, and twice in the original.
Expected: both count. A dataset keeps the comparison to six places only where earlier releases wrote, "and a backup keeps the
ranges" (docs/loading.md, Columns).
Cause: a backup of a provisional dataset records no ranges and does not wait for the scan, so the restore derives them from all its
rows, those of the feed included.
Control: the backup begins after the scan.
Needs: `cc`, and the release in USERSEQ_RELEASED_BIN.
"""

import threading
import time

from slow_range_scan import SlowScanCluster

from harness import IS_CONTROL, run_case, wait_until

FEED_SECONDS = 5


def case() -> None:
    with SlowScanCluster() as cluster:
        cluster.upgrade_with_slow_reads()
        for second in range(FEED_SECONDS):
            cluster.send_batch(f"bob,{1796032800 + second},purchase,2.5\n")
            time.sleep(1)
        assert not cluster.get_ranges(), "the scan has ended already"
        threading.Timer(2, cluster.flag_path.unlink).start()
        if IS_CONTROL:
            wait_until(cluster.get_ranges, 60, "the end of the scan")
        cluster.run_command("backup", "ads", cluster.directory / "backup").check_returncode()
        cluster.run_command("restore", "copy", cluster.directory / "backup").check_returncode()
        wait_until(cluster.get_ranges, 60, "the end of the scan")

        for dataset in ("ads", "copy"):
            cluster.check_late_purchases(FEED_SECONDS, dataset)


run_case(case)
