"""An HTTP export during the scan after an upgrade rounds the range of the new release's feed when it is loaded.

Steps: those of `backup_during_range_scan_merges_events`, with `GET .../export` and `load` instead of `backup` and `restore`.
Got: the two late purchases count once in the copy, and twice in the original.
Expected: both count. A dataset keeps the comparison to six places only where earlier releases wrote (docs/loading.md, Columns).
Cause: `export_dataset` does not wait for the scan, so the load derives the ranges from all rows.
Control: the export begins after the scan.
Needs: `cc`, and the release in USERSEQ_RELEASED_BIN.
"""

import os
import random
import subprocess
import threading
import time
import urllib.request

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, get_binary_path, run_case, wait_until

HEADER = "user_id,timestamp,event_type,cost\n"
FEED_SECONDS = 5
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

        def send_batch(rows: str, dataset: str = "ads") -> int:
            status, reply = cluster.request(
                "POST", f"/v1/datasets/{dataset}/events", HEADER + rows, {"Content-Type": "text/csv"}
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
        threading.Timer(2, flag_path.unlink).start()
        if IS_CONTROL:
            wait_until(get_ranges, 60, "the end of the scan")
        export_path = cluster.directory / "export.parquet"
        urllib.request.urlretrieve(f"{cluster.urls[0]}/v1/datasets/ads/export?format=parquet", export_path)
        cluster.run_command("load", "copy", export_path).check_returncode()
        wait_until(get_ranges, 60, "the end of the scan")

        for dataset in ("ads", "copy"):
            send_batch("alice,1796032803,purchase,0.0000011\n", dataset)
            sequence = send_batch("alice,1796032803,purchase,0.0000012\n", dataset)
            query = {"type": "count", "events": {"event": "purchase"}, "min_snapshot": sequence}
            event_count = cluster.query(dataset, query)[1]["rows"][0]["events"]
            check(
                event_count == FEED_SECONDS + 2, f"{dataset}: expected {FEED_SECONDS + 2} purchases, got {event_count}"
            )


run_case(case)
