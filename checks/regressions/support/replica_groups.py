"""Commits to six nodes in two replica groups, and the loss of the group without voters."""

import shutil

from support.data_directories import wait_for_truncation
from support.harness import wait_until

EVENT_COUNT = 1_000


def count_events(cluster, index):
    query = {"type": "count", "breakdown": ["event_type"], "cache": False}
    wait_until(lambda: cluster.query("ads", query, index=index)[0] == 200, 30, "an answer")
    return {row["group"][0]: row["events"] for row in cluster.query("ads", query, index=index)[1]["rows"]}


def format_rows(event_type, date):
    return "user_id,timestamp,event_type\n" + "".join(
        f"u{number},{date}T12:00:00Z,{event_type}\n" for number in range(EVENT_COUNT)
    )


def commit_batch(cluster, index, event_type, date):
    status, reply = cluster.request(
        "POST", "/v1/datasets/ads/events", format_rows(event_type, date), {"Content-Type": "text/csv"}, index=index
    )
    assert status == 200, reply
    wait_for_truncation(cluster, index, reply["sequence"])


def list_nodes(cluster):
    """Return a voter and the three nodes of the other replica group."""
    nodes = {cluster.urls.index(node["url"]): node for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}
    voter = next(index for index, node in nodes.items() if node["voter"])
    return voter, [index for index, node in nodes.items() if not node["voter"]]


def abandon_group(cluster, voter, group):
    """Destroy `group`, start its first node from the copy, and return the result of `abandon-data`."""
    restored, *destroyed = group
    cluster.kill_nodes(*(index for index in group if index in cluster.pids))
    shutil.rmtree(cluster.nodes[restored]["data_dir"])
    shutil.move(cluster.directory / "copy", cluster.nodes[restored]["data_dir"])
    cluster.restart_nodes(restored)

    def list_states():
        return sorted(node["state"] for node in cluster.request("GET", "/v1/cluster", index=voter)[1]["nodes"])

    wait_until(lambda: cluster.request("GET", "/v1/ready", index=restored)[0] == 200, 30, "readiness")
    wait_until(lambda: list_states() == ["down"] * 2 + ["up"] * 4, 60, "two nodes to be declared down")
    urls = [cluster.urls[index] for index in destroyed]
    return cluster.run_command("cluster", "abandon-data", *urls, "--accept-data-loss", "--url", cluster.urls[voter])
