"""A load commits all its files or none, also if a quorum override happens while its command runs."""

import threading
import time

import pytest

from support.harness import wait_until
from support.manual_cluster import ManualCluster
from support.tcp_proxy import TcpProxy

EVENT_COUNT = 1000
DAY_START = 1_790_035_200
RANGE_OPTIONS = ["--replace-from", "2026-09-22", "--replace-to", "2026-09-23", "--yes"]


class CallbackProxy(TcpProxy):
    """Calls each callback once, before it forwards the first request that has the callback's key."""

    def __init__(self, node_url, callbacks):
        super().__init__(node_url)
        self.callbacks, self.lock = callbacks, threading.Lock()

    def forward_request(self, chunk, node):
        with self.lock:
            for pattern in [pattern for pattern in self.callbacks if pattern in chunk]:
                self.callbacks.pop(pattern)()
        node.sendall(chunk)


def write_events(cluster, name):
    rows = "".join(f"user-{index},{DAY_START + index},click,{name}-{index}\n" for index in range(EVENT_COUNT))
    return cluster.write_file(f"{name}.csv", "user_id,timestamp,event_type,event_id\n" + rows)


def run_across_override(cluster, arguments, first_pattern, is_survivor_behind):
    """Run a command. Before its request with `first_pattern`, stop a follower if `is_survivor_behind`. Before its commit,
    stop all nodes, override the quorum on that follower alone, and start the others again.
    """
    nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
    leader = cluster.urls.index(next(node["url"] for node in nodes if node["leader"]).rstrip("/"))
    survivor, follower = (leader + 1) % 3, (leader + 2) % 3

    def stop_survivor():
        time.sleep(1)
        if is_survivor_behind:
            cluster.kill_nodes(survivor)

    def override_quorum():
        time.sleep(1)
        cluster.kill_nodes(*cluster.pids)
        cluster.start_node(survivor)
        path = "/v1/cluster/override-quorum"
        wait_until(lambda: cluster.request("POST", path, {}, index=survivor, timeout=60)[0] == 200, 90, "the override")
        cluster.start_node(leader)
        cluster.start_node(follower)
        cluster.wait_until_healthy([0, 1, 2])

    with CallbackProxy(cluster.urls[leader], {first_pattern: stop_survivor, b"/commit": override_quorum}) as proxy:
        result = cluster.run_command(*arguments, "--url", proxy.url, "--retry-timeout", "2m", timeout=240)
        assert not proxy.callbacks, result.stderr
    return result


def count_events(cluster, dataset_name):
    cluster.create_dataset("other")
    query = {"type": "count", "min_snapshot": cluster.send_rows("other", [("ana", DAY_START, "click")])}
    wait_until(lambda: cluster.query(dataset_name, query)[0] == 200, 60, "an answer")
    return cluster.query(dataset_name, query)[1]["stats"]["event_count"]


@pytest.mark.extended
@pytest.mark.parametrize("is_survivor_behind", [True, False])
def test_replacement_across_override_keeps_old_or_new_events(is_survivor_behind):
    with ManualCluster(3) as cluster:
        cluster.start_first_nodes(3)
        cluster.run_checked_command("load", "ads", write_events(cluster, "old"))
        arguments = ["load", "ads", write_events(cluster, "new"), *RANGE_OPTIONS]
        result = run_across_override(cluster, arguments, b"/slices/0", is_survivor_behind)
        if (event_count := count_events(cluster, "ads")) != EVENT_COUNT:
            pytest.fail(f"the day has {event_count} of {EVENT_COUNT} events after {result}")


@pytest.mark.extended
@pytest.mark.parametrize("is_survivor_behind", [True, False])
def test_restore_across_override_commits_all_or_fails(is_survivor_behind):
    with ManualCluster(3) as cluster:
        cluster.start_first_nodes(3)
        cluster.run_checked_command("load", "ads", write_events(cluster, "old"))
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup", "--file-events", "200")
        arguments = ["restore", "copy", cluster.directory / "backup", "--threads", "1"]
        result = run_across_override(cluster, arguments, b"/parts/1/", is_survivor_behind)
        if (event_count := count_events(cluster, "copy")) != (0 if result.returncode else EVENT_COUNT):
            pytest.fail(f"the copy has {event_count} of {EVENT_COUNT} events after {result}")
