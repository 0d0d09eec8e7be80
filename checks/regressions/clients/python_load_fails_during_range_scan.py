"""The first Python or HTTP load after an upgrade fails if the scan for rounded ranges takes over 35 s.

Steps: 0.3.0 loads a million events without ids, half with a decimal. After the upgrade, each read of the disk takes 50 ms, so that
the scan takes about 45 s, like that of a larger dataset. `Client.load` then loads one row without an id, whose cost is 1 / 3.
Got: `UnavailableError` after 35 s. The load's slice gets 429 until `retry_timeout` has passed, and the client aborts the load.
Expected: the load waits and commits. docs/loading.md, Columns: "A load's commit and `ingest` wait for it"; only a batch gets 429.
Cause: since 25baf4fc, `begin_load` (crates/server/src/http/loads.rs:151) no longer waits for the scan. `add_slice` thus reaches
`wait_for_final_precision` (crates/server/src/http/events.rs:256), whose limit of 5 s is meant for live batches.
Control: the cost is 0.333333, so only the commit waits.
Needs: `cc`, and the release in USERSEQ_RELEASED_BIN.
"""

import os
import random
import subprocess
import time

import pyarrow
import userseq
from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, get_binary_path, run_case

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000);
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}
"""


def case() -> None:
    with ManualCluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.wait_until_healthy([0])
        lines = ["user_id,timestamp,event_type,cost\n"]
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

        cost = 0.333333 if IS_CONTROL else 1 / 3
        row = {"user_id": "alice", "timestamp": "2026-11-30T10:00:00Z", "event_type": "purchase", "cost": cost}
        start_time, error = time.monotonic(), None
        try:
            userseq.Client(cluster.urls[0]).load("ads", pyarrow.Table.from_pylist([row]))
        except userseq.UnavailableError as failure:
            error = failure
        print(f"the load took {time.monotonic() - start_time:.0f} s")
        check(error is None, f"the load failed: {error}")


run_case(case)
