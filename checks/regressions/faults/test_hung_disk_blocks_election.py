"""Two healthy voters elect a leader although the third one's disk hangs."""

import os
import signal
import subprocess
import time

import pytest

from support.manual_cluster import ManualCluster

OUTAGE_SECONDS = 5
ROUND_COUNT = 6
TIMESTAMP = 1_793_498_400
WRITE_TIMEOUT_SECONDS = 25
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Every sync blocks while the file SYNC_STALL_FLAG exists. */
static int sync_file(long number, int descriptor) {
    while (access(getenv("SYNC_STALL_FLAG"), F_OK) == 0) usleep(50000);
    return syscall(number, descriptor);
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }
"""


def create_environments(cluster):
    source_path, library_path = cluster.write_file("stall_sync.c", LIBRARY_SOURCE), cluster.directory / "stall_sync.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library_path, source_path], check=True)
    return [
        {**os.environ, "LD_PRELOAD": str(library_path), "SYNC_STALL_FLAG": str(cluster.directory / f"stall_{index}")}
        for index in range(3)
    ]


def find_leader_index(cluster):
    nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
    return next(cluster.urls.index(node["url"].rstrip("/")) for node in nodes if node["leader"])


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("fault", ["pause", "restart"])
def test_writes_resume_when_leader_returns_beside_hung_disk(fault, has_trigger):
    """Steps: the leader of three voters is paused or down for 5 s, and returns. With the trigger, the syncs of one
    follower block meanwhile. The other follower must campaign first, so the rounds alternate between the two.
    """
    with ManualCluster(3, thread_count=1) as cluster:
        environments = create_environments(cluster)
        for index, environment in enumerate(environments):
            cluster.start_node(index, environment)
        cluster.initialize(3)
        cluster.create_dataset("ads")
        for round_index in range(ROUND_COUNT if has_trigger else 2):
            cluster.wait_until_healthy([0, 1, 2])
            cluster.send_rows("ads", [(2 * round_index, TIMESTAMP, "click")])
            leader_index = find_leader_index(cluster)
            hung_index = (leader_index + 1 + round_index % 2) % 3
            flag_path = cluster.directory / f"stall_{hung_index}"
            if has_trigger:
                flag_path.touch()
            if fault == "pause":
                cluster.signal_node(leader_index, signal.SIGSTOP)
                time.sleep(OUTAGE_SECONDS)
                cluster.signal_node(leader_index, signal.SIGCONT)
            else:
                cluster.kill_nodes(leader_index)
                time.sleep(OUTAGE_SECONDS)
                cluster.start_node(leader_index, environments[leader_index])
            start_time = time.monotonic()
            cluster.send_rows("ads", [(2 * round_index + 1, TIMESTAMP, "click")], 3 - leader_index - hung_index, 150)
            elapsed_seconds = time.monotonic() - start_time
            if elapsed_seconds > WRITE_TIMEOUT_SECONDS:
                pytest.fail(
                    f"round {round_index}: expected an acknowledgement within {WRITE_TIMEOUT_SECONDS} s of the "
                    f"leader's return; actual: {elapsed_seconds:.0f} s"
                )
            flag_path.unlink(missing_ok=True)
            time.sleep(3)
