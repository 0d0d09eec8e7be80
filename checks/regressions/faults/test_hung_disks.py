"""System calls on one node's disk that never return."""

import os
import subprocess
import time

import pytest

from support import disk_faults
from support.harness import Cluster, wait_until
from support.hung_follower import check_commits_beside_hung_follower
from support.manual_cluster import ManualCluster

HUNG_CLOSE_SOURCE = r"""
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


@pytest.mark.extended
def test_hung_close_does_not_hold_log_floor():
    """A hung `close` does not hold the log floor.

    Steps: three nodes and a live feed. On one node, a single close of a file in replicas/ blocks, as on a network file
    system, or where the last close of an unlinked file frees its blocks.
    """
    batch_count = 100
    with ManualCluster(3, node_options=["--flush-interval", "5s"], thread_count=1) as cluster:
        library_path, flag_path = cluster.directory / "hung_close.so", cluster.directory / "hung_disk_flag"
        source_path = cluster.write_file("hung_close.c", HUNG_CLOSE_SOURCE)
        subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
        environment = {**os.environ, "LD_PRELOAD": str(library_path), "HUNG_DISK_FLAG_PATH": str(flag_path)}
        for index in range(3):
            cluster.start_node(index, environment if index == 2 else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        flag_path.touch()
        for batch_index in range(batch_count):
            cluster.send_rows("ads", [(f"u{number}", 1790000000 + batch_index, "click") for number in range(200)])
            time.sleep(1)
        states = [node["state"] for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]]
        lines = cluster.request("GET", "/metrics")[1].decode().splitlines()
        segment_count = next(float(line.split()[1]) for line in lines if line.startswith("userseq_log_segments "))
        assert "down" in states or segment_count < batch_count / 2, (
            f"states {states}; the log has {segment_count:.0f} segments after {batch_count} batches"
        )


HUNG_SYNC_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000); }
int fsync(int descriptor) { wait_for_disk(); return syscall(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { wait_for_disk(); return syscall(SYS_fdatasync, descriptor); }
"""


@pytest.mark.extended
def test_load_is_visible_within_two_minutes_beside_hung_disk():
    """A load is visible within two minutes beside a hung disk.

    Steps, on three nodes with default settings.
    1. The disk of one node hangs: its fsync and fdatasync calls do not return. Its network works.
    2. Load 100 events through another node.
    """
    load_timeout_seconds = 120
    with Cluster(node_count=3) as cluster:
        library_path, flag_path = cluster.directory / "hung_disk.so", cluster.directory / "hung_disk"
        subprocess.run(
            ["cc", "-shared", "-fPIC", "-o", library_path, cluster.write_file("hung_disk.c", HUNG_SYNC_SOURCE)],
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

        flag_path.touch()
        path = cluster.write_file(
            "events.csv",
            "user_id,timestamp,event_type\n" + "".join(f"{user},2026-06-01T00:00:00Z,click\n" for user in range(100)),
        )
        try:
            result = cluster.run_command(
                "load", "ads", path, timeout=load_timeout_seconds, environment={"USERSEQ_URL": cluster.urls[0]}
            )
        except subprocess.TimeoutExpired:
            pytest.fail(f"the load of 100 events has not committed after {load_timeout_seconds} s")
        assert result.returncode == 0, f"the load failed: {result.stderr}"


HUNG_WRITE_SOURCE = """
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static void wait_for_disk(void) { while (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0) usleep(50000); }
ssize_t write(int descriptor, const void *buffer, size_t byte_count) {
    struct stat status;
    if (descriptor > 2 && fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode)) wait_for_disk();
    return syscall(SYS_write, descriptor, buffer, byte_count);
}
"""


ONE_HUNG_SYNC_SOURCE = """
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
static int blocked_count;
int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (access(getenv("HUNG_DISK_FLAG_PATH"), F_OK) == 0 && readlink(link, path, sizeof path - 1) > 0
        && strstr(path, "/replicas/") && __sync_fetch_and_add(&blocked_count, 1) == 0) for (;;) pause();
    return syscall(SYS_fdatasync, descriptor);
}
"""


@pytest.mark.slow
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize(
    "library_source",
    [HUNG_SYNC_SOURCE, ONE_HUNG_SYNC_SOURCE, disk_faults.LIBRARY_SOURCE, HUNG_WRITE_SOURCE],
    ids=["every_sync", "one_sync", "reads", "writes"],
)
def test_commits_continue_beside_hung_follower(library_source):
    """Commits continue while system calls on the disk of a follower hang.

    Steps: three nodes, each on a tmpfs of 165 MiB. The calls of one follower stop returning; its network works.
    Send the same batch of 1,200 events every second through another node, so that the stored data does not grow.
    """
    check_commits_beside_hung_follower(library_source)
