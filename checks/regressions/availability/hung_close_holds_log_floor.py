"""A node on which one close(2) of a run hangs stays `up` and holds the log floor, so the log grows without a bound.

Steps: three nodes and a live feed. On one node, a single close of a file in replicas/ blocks, as on a network file system, or
where the last close of an unlinked file frees its blocks.
Got: after 100 s the node is still `up`, no partition is under-replicated, and the log has kept every segment since the hang. As in
one_hung_sync_fills_other_disks.py, nothing ends that growth.
Expected: if "one operation takes a minute ... while the cluster commits", the node "goes out of service" (docs/operations.md,
Failures), or else the log is still truncated.
Cause: `DiskCounters` does not count the drop of a `File` in `LocalFile` (crates/disk/src/local.rs:75) or in `LocalReader`
(crates/disk/src/local_reader.rs), so `wait_until_disk_hangs` never returns.
Control: no close blocks.
Needs: `cc`.
"""

import os
import subprocess
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case

BATCH_COUNT = 100
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int close(int descriptor) {
    char link_path[64], path[4096] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    if (readlink(link_path, path, sizeof path - 1) > 0 && strstr(path, "/replicas/") && strstr(path, ".run")
        && unlink(getenv("HUNG_DISK_FLAG_PATH")) == 0) for (;;) pause();
    return syscall(SYS_close, descriptor);
}
"""


def case() -> None:
    with ManualCluster(3, node_options=["--flush-interval", "5s"], thread_count=1) as cluster:
        library_path, flag_path = cluster.directory / "hung_close.so", cluster.directory / "hung_disk_flag"
        source_path = cluster.write_file("hung_close.c", LIBRARY_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "HUNG_DISK_FLAG_PATH": str(flag_path)}
        for index in range(3):
            cluster.start_node(index, environment if index == 2 else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        if not IS_CONTROL:
            flag_path.touch()
        for batch_index in range(BATCH_COUNT):
            cluster.send_rows("ads", [(f"u{number}", 1790000000 + batch_index, "click") for number in range(200)])
            time.sleep(1)
        states = [node["state"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]]
        lines = cluster.request("GET", "/metrics")[1].decode().splitlines()
        segment_count = next(float(line.split()[1]) for line in lines if line.startswith("userseq_log_segments "))
        check(
            "down" in states or segment_count < BATCH_COUNT / 2,
            f"states {states}; the log has {segment_count:.0f} segments after {BATCH_COUNT} batches",
        )


run_case(case)
