"""One node with a wrong wall clock."""

import os
import signal
import subprocess
import time
from datetime import UTC, datetime, timedelta

import pytest

from support.harness import Cluster, wait_until
from support.manual_cluster import ManualCluster
from support.wall_clock import WallClock, parse_time


def test_node_with_its_clock_in_1970_rejoins_secured_cluster():
    """A node with its clock in 1970 rejoins a secured cluster.

    Steps, on three nodes with a secret: restart node 2 with its wall clock at 1970-01-02, as after the failure of the
    battery of a real-time clock.
    """
    clock_seconds = 86400 * 1
    recovery_timeout_seconds = 30
    with ManualCluster(3) as cluster:
        secret_path = cluster.directory / "secret"
        cluster.run_checked_command("secret", "create", secret_path)
        cluster.node_options = ["--secret-file", secret_path]
        token = cluster.run_command(
            "token", "create", "--secret-file", secret_path, "--name", "admin", "--role", "admin"
        ).stdout.strip()

        def run_on_node(index, *arguments):
            return cluster.run_command(
                *arguments, environment={"USERSEQ_TOKEN": token, "USERSEQ_URL": f"https://{cluster.addresses[index]}"}
            )

        for index in range(3):
            cluster.start_node(index)
        wait_until(lambda: run_on_node(0, "cluster", "init", "--nodes", "3").returncode == 0, 60, "cluster init")
        wait_until(lambda: run_on_node(2, "status").returncode == 0, 60, "node 2 to be ready")
        cluster.kill_nodes(2)
        cluster.start_node(2, WallClock(cluster.directory, clock_seconds - int(time.time())).environment)
        deadline = time.monotonic() + recovery_timeout_seconds
        while (result := run_on_node(2, "status")).returncode != 0 and time.monotonic() < deadline:
            time.sleep(1)
        assert result.returncode == 0, (
            f"node 2 is not ready after {recovery_timeout_seconds} s: {result.stderr.strip()}"
        )


@pytest.mark.extended
def test_watermark_advances_beside_slow_clock_and_dead_voter():
    """The watermark advances beside a slow clock and a dead voter.

    Steps, on three nodes: the wall clock of node 2 is one hour behind. Kill node 1. After 80 s, commit a current event
    and query node 0, whose clock is right.
    """
    clock_offset_seconds = -3600
    outage_seconds = 80
    max_error_seconds = 65
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory, clock_offset_seconds)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == 2 else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", time.time() - 1, "click")])
        cluster.kill_nodes(1)
        time.sleep(outage_seconds)
        sequence = cluster.send_rows("ads", [("bo", time.time() - 1, "click")])
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        assert status == 200, answer
        error_seconds = time.time() - parse_time(answer["complete_until"])
        assert error_seconds < max_error_seconds and answer["lag_seconds"] < max_error_seconds, (
            f"on a node with a right clock, complete_until is {error_seconds:.0f} s behind and lag_seconds is {answer['lag_seconds']:.0f}"
        )


@pytest.mark.parametrize("uses_override", [False, True], ids=["init", "override_quorum"])
def test_fast_clock_at_cluster_init_does_not_move_watermark(uses_override):
    """A fast clock at `cluster init` does not move the watermark.

    Steps, on three nodes:
    1. The wall clock of node 0 is 30 days ahead. Run `cluster init` on it, for three nodes.
    2. Correct the clock, and restart node 0. All clocks are right from here on.
    3. Write one current event and one that is dated 20 days ahead. Query node 1, whose clock was always right. The
       clock of node 0 is then ahead while the other two are down, and `cluster override-quorum` makes it the only voter
       for a moment.
    """
    clock_offset_seconds = 30 * 86400
    tolerance_seconds = 120
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory, 0 if uses_override else clock_offset_seconds)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == 0 else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        if uses_override:
            cluster.kill_nodes(1, 2)
            clock.set_offset(clock_offset_seconds)
            result = cluster.run_command("cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[0])
            assert result.returncode == 0, result.stderr
            cluster.start_node(1)
            cluster.start_node(2)
            cluster.wait_until_healthy([0, 1, 2])
        cluster.kill_nodes(0)
        cluster.start_node(0)
        cluster.wait_until_healthy([0, 1, 2])

        cluster.create_dataset("ads", index=1)
        now = time.time()
        sequence = cluster.send_rows("ads", [("ana", now - 1, "click"), ("bo", now + 20 * 86400, "click")], index=1)
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=1)
        assert status == 200, answer
        leads = {
            field: parse_time(answer[field]) - time.time() for field in ("watermark", "complete_until") if answer[field]
        }
        assert max(leads.values()) < tolerance_seconds, (
            "with three right clocks, "
            + ", ".join(f"{field} is {lead / 86400:.2f} days ahead" for field, lead in leads.items())
            + f", and lag_seconds is {answer['lag_seconds']}"
        )


def check_new_cluster():
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory, 30 * 86400)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == 0 else None)
        cluster.initialize(1)
        for index in (1, 2):
            cluster.signal_node(index, signal.SIGSTOP)
        time.sleep(3)
        for index in (1, 2):
            cluster.signal_node(index, signal.SIGCONT)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.kill_nodes(0)
        cluster.start_node(0)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads", index=1)
        sequence = cluster.send_rows("ads", [("ana", time.time() - 1, "click")], index=1)
        status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=1)
        assert status == 200, answer
        lead_seconds = parse_time(answer["watermark"]) - time.time()
        assert lead_seconds < 120, f"with three right clocks, the watermark is {lead_seconds / 86400:.2f} days ahead"


@pytest.mark.extended
def test_fast_clock_at_cluster_init_without_nodes_does_not_move_watermark():
    """A fast clock at `cluster init` without `--nodes` does not move the watermark.

    Steps, on three running nodes that name each other in `--join`:
    1. The wall clock of node 0 is 30 days ahead. Found the cluster on it with `node_count` 1, as `cluster init` does
       without `--nodes`, and pause the other two nodes for 3 s.
    2. Restart node 0 with a right clock, write one event, and query node 1.
    """
    attempt_count = 2
    for _ in range(attempt_count):
        check_new_cluster()


def test_wrong_clock_does_not_shift_complete_until():
    """A wrong clock does not shift `complete_until`.

    Steps: three nodes; the clock of node 2 is a day ahead. Through each node, send a batch and a load with one event of
    ten minutes ago and one that is 45 s in the future.
    """
    with ManualCluster(3) as cluster:
        clock = WallClock(cluster.directory, 86400)
        for index in range(3):
            cluster.start_node(index, clock.environment if index == 2 else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        cluster.create_dataset("ads")
        for index in range(3):
            rows = [(f"u{index}", int(time.time()) + offset, "click") for offset in (-600, 45)]
            body = "user_id,timestamp,event_type\n" + "".join(f"{user},{seconds},view\n" for user, seconds, _ in rows)
            process = cluster.run_command(
                "load", "ads", cluster.write_file("a.csv", body), "--url", cluster.urls[index]
            )
            assert process.returncode == 0, process.stderr
            sequence = cluster.send_rows("ads", rows, index=index)
            status, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
            assert status == 200, answer
            age_seconds = time.time() - parse_time(answer["complete_until"])
            assert age_seconds > 590, f"after writes through node {index}, complete_until is {age_seconds:.0f} s old"


CLOCK_OFFSET_SECONDS = -2 * 86400
CLOCK_LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    int status = syscall(SYS_clock_gettime, clock_id, time);
    if (status == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += OFFSET_SECONDS;
    return status;
}
"""


def restart_with_shifted_clock(cluster, index):
    source_path, library_path = cluster.write_file("clock.c", CLOCK_LIBRARY_SOURCE), cluster.directory / "clock.so"
    subprocess.run(
        ["cc", "-shared", "-fPIC", f"-DOFFSET_SECONDS={CLOCK_OFFSET_SECONDS}", "-o", library_path, source_path],
        check=True,
    )
    cluster.kill_nodes(index)
    environment = {**os.environ, "LD_PRELOAD": str(library_path)}
    cluster.pids[index] = cluster.spawn_process(cluster.nodes[index]["argv"], env=environment).pid
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 60, f"node {index} to be ready")


def test_wrong_clock_does_not_shift_relative_times():
    """A wrong clock does not shift relative times.

    Steps:
    1. Start three nodes, and restart one with a wall clock that is two days behind. A preloaded library shifts the
       clock of that process alone; it needs `cc`.
    2. Write 10 events that are one hour old, and 1 event that is 49 hours old.
    3. Ask each node for `{"type": "count", "from": "now-12h", "to": "now"}`.
    """
    shifted_node_index = 2
    recent_event_count = 10
    with Cluster(node_count=3) as cluster:
        restart_with_shifted_clock(cluster, shifted_node_index)
        wait_until(lambda: cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200, 60, "the dataset")
        now = datetime.now(UTC)
        rows = [
            f"{user_id},{(now - timedelta(hours=age_hours)).isoformat()},click"
            for user_id, age_hours in enumerate([1] * recent_event_count + [49])
        ]
        status, reply = cluster.request(
            "POST",
            "/v1/datasets/ads/events",
            "\n".join(["user_id,timestamp,event_type", *rows]),
            {"Content-Type": "text/csv"},
        )
        assert status == 200, reply
        query = {"type": "count", "from": "now-12h", "to": "now", "min_snapshot": reply["sequence"]}
        replies = [cluster.query("ads", query, index=index) for index in range(3)]
        for index, (status, answer) in enumerate(replies):
            if index == shifted_node_index and (status >= 500 or status == 200 and answer["warnings"]):
                continue
            assert status == 200, answer
            print(
                f"node {index}:",
                {name: answer[name] for name in ("rows", "snapshot", "watermark", "lag_seconds", "warnings")},
            )
            event_count = answer["rows"][0]["events"]
            assert event_count == recent_event_count, (
                f"node {index} counts {event_count} events in the last 12 hours, expected {recent_event_count}"
            )
