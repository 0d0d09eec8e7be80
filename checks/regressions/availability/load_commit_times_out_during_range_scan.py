"""The first `load` after an upgrade uploads its files and then fails, if the scan for rounded ranges takes over four minutes.

Steps: 0.3.0 loads a million events without ids, half with a decimal. After the upgrade, each read of the disk takes 400 ms, so that
the scan takes minutes, like that of a much larger dataset. `userseq load` then loads one row.
Got: after 240 s, "the load may or may not be committed ... did not answer: no response within 120s". The load stays open.
Expected: it commits. "A load's commit and `ingest` wait for it" (docs/loading.md, Columns).
Cause: `request_ranges` (crates/cluster/src/rounded_ranges.rs:220) reports a scan that is still running after `bulk_rpc_timeout` as
`partition_unavailable`, and the client gives up after its second attempt.
Control: reads are not delayed.
Needs: `cc`, and the release in USERSEQ_RELEASED_BIN.
"""

import os
import random
import subprocess

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, get_binary_path, run_case

LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off_t offset) {
    if (access(getenv("SLOW_DISK_FLAG_PATH"), F_OK) == 0) usleep(400000);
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
        if not IS_CONTROL:
            flag_path.touch()

        path = cluster.write_file("monday.csv", lines[0] + "alice,2026-11-30,purchase,2.5\n")
        result = cluster.run_command("load", "ads", path, timeout=900)
        check(result.returncode == 0, result.stderr)


run_case(case)
