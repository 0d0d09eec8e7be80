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

import os
import random
import subprocess
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, get_binary_path, run_case, wait_until

HEADER = "user_id,timestamp,event_type,cost\n"
FEED_SECONDS = 90
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) usleep(200000);
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
"""


def case() -> None:
    binary_path = get_binary_path("USERSEQ_RELEASED_BIN")
    with ManualCluster(1, node_options=["--flush-interval", "1s"], binary_path=binary_path) as cluster:

        def send_batch(rows: str) -> int:
            status, reply = cluster.request(
                "POST", "/v1/datasets/ads/events", HEADER + rows, {"Content-Type": "text/csv"}
            )
            assert status == 200, reply
            return reply["sequence"]

        def get_ranges() -> dict | None:
            return cluster.request("GET", "/v1/datasets/ads")[1].get("rounded_ranges")

        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        lines = [HEADER]
        for index in range(1_000_000):
            day, cost = random.choice([(1, "1.5"), (9, "")])
            lines.append(f"{index},2026-11-0{day},click{index % 29},{cost}\n")
        cluster.run_command("load", "ads", cluster.write_file("history.csv", "".join(lines))).check_returncode()
        cluster.run_command("dataset", "compact", "ads").check_returncode()
        cluster.kill_nodes(0)

        library_path, flag_path = cluster.directory / "slow_read.so", cluster.directory / "slow_disk_flag"
        source_path = cluster.write_file("slow_read.c", LIBRARY_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        cluster.binary_path = get_binary_path()
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "SLOW_DISK_FLAG_PATH": str(flag_path)}
        cluster.start_node(0, environment, join_indexes=[])
        cluster.wait_until_healthy([0])
        flag_path.touch()
        for second in range(FEED_SECONDS):
            send_batch(f"bob,{1796032800 + second},purchase,2.5\n")
            time.sleep(1)
        assert not get_ranges(), "the scan has ended already"
        flag_path.unlink()
        if not IS_CONTROL:
            cluster.kill_nodes(0)
            cluster.start_node(0, join_indexes=[])
            cluster.wait_until_healthy([0])
        wait_until(get_ranges, 60, "the end of the scan")

        send_batch("alice,1796032803,purchase,0.0000011\n")
        sequence = send_batch("alice,1796032803,purchase,0.0000012\n")
        query = {"type": "count", "events": {"event": "purchase"}, "min_snapshot": sequence}
        event_count = cluster.query("ads", query)[1]["rows"][0]["events"]
        check(event_count == FEED_SECONDS + 2, f"expected {FEED_SECONDS + 2} purchases, got {event_count}")


run_case(case)
