"""While one replica is lost, a new load is visible everywhere within two minutes.

Steps, on three nodes with default settings. The script needs `cc`, to build a preloaded library that blocks fsync.
  1. The disk of one node hangs: its fsync and fdatasync calls do not return. Its network works.
  2. Load 100 events through another node.
With --control, the disk does not hang.

Got: the load takes 151 s, although two replicas have it at once. Live batches take at most a second meanwhile.
Expected: under 120 s.

Cause: send_writes (cluster/src/load/staging.rs) waits for every replica even when enough have synced the slice, up to
bulk_rpc_timeout (120 s). commit_load (cluster/src/load/commit.rs) then waits straggler_timeout (30 s) for the same node.
"""

import os
import subprocess

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

LOAD_TIMEOUT_SECONDS = 120
LIBRARY_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000); }
int fsync(int descriptor) { wait_for_disk(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_for_disk(); return syscall(SYS_fdatasync, descriptor); }
"""


def case():
    with Cluster(node_count=3) as cluster:
        library_path, flag_path = cluster.directory / "hung_disk.so", cluster.directory / "hung_disk"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library_path, cluster.write_file("hung_disk.c", LIBRARY_SOURCE)],
            check=True,
        )
        cluster.kill_nodes(2)
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "HUNG_DISK_FLAG_PATH": str(flag_path)}
        cluster.pids[2] = cluster.spawn_process(cluster.nodes[2]["argv"], env=environment).pid
        wait_until(
            lambda: cluster.request("PUT", "/v1/datasets/ads", {}, index=2)[0] == 200, 60, "a commit through node 2"
        )
        wait_until(
            lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 60, "full replication"
        )

        if not IS_CONTROL:
            flag_path.touch()
        path = cluster.write_file(
            "events.csv",
            "user_id,timestamp,event_type\n" + "".join(f"{user},2026-06-01T00:00:00Z,click\n" for user in range(100)),
        )
        try:
            result = cluster.run_command(
                "load", "ads", path, timeout=LOAD_TIMEOUT_SECONDS, environment={"USERSEQ_URL": cluster.urls[0]}
            )
        except subprocess.TimeoutExpired:
            check(False, f"the load of 100 events has not committed after {LOAD_TIMEOUT_SECONDS} s")
        check(result.returncode == 0, f"the load failed: {result.stderr}")


run_case(case)
