"""Slices that wait for the scan for rounded ranges hold the upload budget, so the live feed of every dataset gets 429.

Steps: 0.3.0 loads a million events without ids, half with a decimal. After the upgrade, each read of the disk takes 150 ms, so that
the scan lasts as long as that of a larger dataset. 40 HTTP loaders each send one slice of 4 MB, with ids and no decimal, to
a node with a memory limit of 1 GiB. Ten seconds later, send three batches of 4 MB to another, new dataset.
Got: each gets 429 "this node has too many uploads in progress", until the scan ends.
Expected: 200, as before 6ee8f1a6. "Bulk loads ... do not delay live events".
Cause: `add_slice` (crates/server/src/http/loads.rs:208) holds its `UploadBudget` reservation, and the overdraft, while
`parse_events` (crates/server/src/http/events.rs:192) waits for the whole scan.
Control: the disk is not slow, so the scan ends at once.
Needs: `cc`, and the release in USERSEQ_RELEASED_BIN.
"""

import os
import random
import subprocess
import threading
import time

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
    with ManualCluster(
        1, node_options=["--memory-limit", "1GiB"], binary_path=get_binary_path("USERSEQ_RELEASED_BIN")
    ) as cluster:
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
        if not IS_CONTROL:
            flag_path.touch()

        headers, header = {"Content-Type": "text/csv"}, "user_id,timestamp,event_type,event_id\n"
        assert cluster.request("PUT", "/v1/datasets/live", {"properties": {}})[0] == 200
        status, load = cluster.request("POST", "/v1/datasets/ads/loads", timeout=200)
        assert status == 200, load
        for part in range(40):
            body = header + "".join(f"{index},2026-11-30,click,p{part}-{index:060}\n" for index in range(45_000))
            path = f"/v1/datasets/ads/loads/{load['load_id']}/parts/{part}/attempts/1/slices/0"
            arguments = ("PUT", path, body, headers)
            threading.Thread(target=cluster.request, args=arguments, kwargs={"timeout": 200}, daemon=True).start()
            time.sleep(0.1)
        time.sleep(10)
        body = header + "".join(f"{index},2026-11-30,click,live-{index:060}\n" for index in range(46_000))
        replies = [cluster.request("POST", "/v1/datasets/live/events", body, headers, timeout=60) for _ in range(3)]
        check(any(status == 200 for status, _ in replies), f"the batches of another dataset got {replies}")


run_case(case)
