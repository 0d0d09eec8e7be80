"""After an upgrade, every Python load fails if the scan for rounded ranges takes over a minute, even one without a decimal.

Steps: 0.3.0 loads a million events without ids, half with a decimal. After the upgrade, each read of the disk takes 150 ms for
80 s, so that the scan lasts as long as that of a larger dataset. `Client.load` loads one row with an id and no decimal.
Got: `UnavailableError` before the scan ends, and the client aborts the load.
Expected: the load waits and commits, as before 6ee8f1a6 (docs/loading.md, Columns: "A load and `ingest` wait for it").
Cause: `parse_events` (crates/server/src/http/events.rs:192) makes every slice wait for the scan. The Python client gives a slice
`request_timeout` (30 s), and only the commit `LOAD_COMMIT_TIMEOUT_SECONDS` (one hour).
Control: the disk is slow for 10 s.
Needs: `cc`, and the release in USERSEQ_RELEASED_BIN.
"""

import os
import random
import subprocess
import threading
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
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) usleep(150000);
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

        timer = threading.Timer(10 if IS_CONTROL else 80, flag_path.unlink)
        timer.daemon = True
        timer.start()
        row = {"user_id": "alice", "timestamp": "2026-11-30T10:00:00Z", "event_type": "purchase", "event_id": "a1"}
        start_time, error = time.monotonic(), None
        try:
            userseq.Client(cluster.urls[0]).load("ads", pyarrow.Table.from_pylist([row]))
        except userseq.UnavailableError as failure:
            error = failure
        print(f"the load took {time.monotonic() - start_time:.0f} s")
        check(error is None, f"the load failed: {error}")


run_case(case)
