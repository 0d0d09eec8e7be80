"""An HTTP export during the scan after an upgrade rounds the range of the new release's feed when it is loaded.

Steps: those of `backup_during_range_scan_merges_events`, with `GET .../export` and `load` instead of `backup` and `restore`.
Got: the two late purchases count once in the copy, and twice in the original.
Expected: both count. A dataset keeps the comparison to six places only where earlier releases wrote (docs/loading.md, Columns).
Cause: `export_dataset` does not wait for the scan, so the load derives the ranges from all rows.
Control: the export begins after the scan.
Needs: `cc`, and the release in USERSEQ_RELEASED_BIN.
"""

import threading
import time
import urllib.request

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
        export_path = cluster.directory / "export.parquet"
        urllib.request.urlretrieve(f"{cluster.urls[0]}/v1/datasets/ads/export?format=parquet", export_path)
        cluster.run_command("load", "copy", export_path).check_returncode()
        wait_until(cluster.get_ranges, 60, "the end of the scan")

        for dataset in ("ads", "copy"):
            cluster.check_late_purchases(FEED_SECONDS, dataset)


run_case(case)
