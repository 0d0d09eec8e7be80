"""After `abandon-data`, a replacement that is still in the log deletes events that it had kept, and that were not lost.

Steps: six nodes and 1,000 events on one day. Begin a load that replaces that day and add its part. Commit 1,000 live events on
that day, copy the data directory of a node that is no voter, and commit a batch for another day. Commit the load; the live
events are all there. Before the log is truncated (a stopped node holds it here; by default it takes about a minute), destroy the
replica group of that node, start it from the copy, and run `cluster abandon-data` with the other two. With --control, the
load replaces nothing.

Got: exit 0, and about 500 of the live events are gone. The copy had them, and the recorded loss does not include their commit.
Expected: all 1,000 live events, or a refusal. docs/operations.md: "Nothing is given up that one replica still has."

Cause: `Store::derive_at` with a resume sequence makes every row visible from sequence 0 on, so the replacement finds the live
events in its base. `Node::abandon_data` (crates/cluster/src/abandonment.rs) aborts only the uncommitted replacements. One that
is committed above the log floor is replayed on the derived store.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

EVENT_COUNT = 1_000


def wait_for_truncation(cluster, index, sequence):
    assert cluster.query("ads", {"type": "count", "min_snapshot": sequence}, index=index)[0] == 200
    wait_until(
        lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1], 60, "the truncation"
    )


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


def count_events(cluster, index):
    query = {"type": "count", "breakdown": ["event_type"], "cache": False}
    wait_until(lambda: cluster.query("ads", query, index=index)[0] == 200, 30, "an answer")
    return {row["group"][0]: row["events"] for row in cluster.query("ads", query, index=index)[1]["rows"]}


def list_nodes(cluster):
    """Return a voter and the three nodes of the other replica group."""
    nodes = {cluster.urls.index(node["url"]): node for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}
    voter = next(index for index, node in nodes.items() if node["voter"])
    return voter, [index for index, node in nodes.items() if not node["voter"]]


def copy_data_directory(cluster, index):
    cluster.kill_nodes(index)
    shutil.copytree(cluster.nodes[index]["data_dir"], cluster.directory / "copy")
    cluster.restart_nodes(index)
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 30, "readiness")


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


def run_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def case():
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_batch(cluster, voter, "replaced", "2026-11-01")
        replaced_range = [] if IS_CONTROL else ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
        run_command(cluster, "load-begin", "ads", "--idempotency-key", "correction", *replaced_range)
        path = cluster.write_file("corrected.csv", format_rows("corrected", "2026-11-01"))
        run_command(cluster, "load-add", "ads", "--load", "correction", "--part", 0, path)
        commit_batch(cluster, voter, "live", "2026-11-01")
        copy_data_directory(cluster, group[0])
        commit_batch(cluster, voter, "lost", "2026-11-05")

        cluster.kill_nodes(group[2])
        run_command(cluster, "load-commit", "ads", "--load", "correction", "--parts", 1, "--url", cluster.urls[voter])
        wait_until(lambda: "corrected" in count_events(cluster, voter), 30, "the load to be visible")
        counts = count_events(cluster, voter)
        assert counts["live"] == EVENT_COUNT, counts

        result = abandon_group(cluster, voter, group)
        if result.returncode != 0:
            assert "no loss is recorded" in result.stderr, result.stderr
            return print(f"abandon-data refused: {result.stderr}")
        time.sleep(3)
        counts = count_events(cluster, voter)
        losses = cluster.request("GET", "/v1/cluster", index=voter)[1].get("losses")
        check(counts["live"] == EVENT_COUNT, f"expected {EVENT_COUNT} live events, got {counts}, with {losses=}")


run_case(case)
