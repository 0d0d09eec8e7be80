"""A purge's deadline releases the snapshot of the scan after an upgrade, so a restart makes distinct events count once.

Steps: those of `restart_during_range_scan_merges_events`, but a user is erased during the scan, and libfaketime lets 12 hours
pass before the restart. The expiry of a pin of another dataset, with a later erasure, shows that they have passed.
Got: two late purchases that differ in the seventh decimal place count once.
Expected: both count, since 0.3.0 wrote neither that event type nor that day.
Cause: `get_snapshot_floor` (crates/cluster/src/replica/mod.rs) retains the scan's snapshot only as long as that of a pin.
Control: only the other dataset has an erasure.
Needs: `cc`, libfaketime, and the release in USERSEQ_RELEASED_BIN.
"""

import time

from slow_range_scan import SlowScanCluster
from wall_clock import WallClock

from harness import IS_CONTROL, run_case, wait_until

CLOCK_RATE = 1000
FEED_SECONDS = 25


def case():
    with SlowScanCluster() as cluster:
        clock, pin_path = WallClock(cluster.directory), "/v1/datasets/reference/pins/1"
        clock.offset_path.write_text("+0 x1\n")
        options = {"FAKETIME_XRESET": "1", "DONT_FAKE_MONOTONIC": "0", "FAKETIME_DONT_FAKE_MONOTONIC": "0"}
        cluster.upgrade_with_slow_reads(clock.environment | options)
        cluster.send_batch("carol,1796032803,purchase,2.5\n")
        cluster.create_dataset("reference")
        assert cluster.request("PUT", pin_path, {"seconds": 3600})[0] == 200
        for dataset in ["reference"] if IS_CONTROL else ["ads", "reference"]:
            assert cluster.request("POST", f"/v1/datasets/{dataset}/deletions", {"user_ids": ["7"]})[0] == 200
        cluster.write_file("clock_rate.tmp", f"+0 x{CLOCK_RATE}\n").replace(clock.offset_path)
        start_time = time.monotonic()
        wait_until(lambda: cluster.request("PATCH", pin_path, {"seconds": 3600})[0] == 410, 120, "the purge deadline")
        assert (time.monotonic() - start_time) * CLOCK_RATE >= 12 * 3600, "the pin expired before the deadline"
        cluster.write_file("clock_rate.tmp", "+0 x1\n").replace(clock.offset_path)
        time.sleep(3)
        # Without further commits, the released snapshot is still readable after the restart.
        for second in range(FEED_SECONDS):
            cluster.send_batch(f"bob,{1796032800 + second},purchase,2.5\n")
            time.sleep(1)
        cluster.finish_scan(should_restart=True)
        cluster.check_late_purchases(FEED_SECONDS + 1)


run_case(case)
