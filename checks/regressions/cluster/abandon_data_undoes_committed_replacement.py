"""`abandon-data` brings back the events that a replacement deleted, and `purge-status` then reports them as purged.

Steps: six nodes and 1,000 events on one day. Copy the data directory of a node that is no voter. Replace that day with
`load --replace-from`; no answer has the old events. Before the log is truncated (by default that takes about a minute
after each commit), destroy the replica group of that node, start it from the copy, and run `cluster abandon-data` with the
other two. With --control, the log is truncated first.

Got: exit 0. About 500 of the deleted events are in every answer for good, and the purge of the replacement is complete.
Expected: a refusal, as with --control, or no deleted event. docs/operations.md: "The command refuses, and names a directory,
if an old copy lacks a deletion, since deleted events would return".

Cause: `may_lack_deletion` (crates/cluster/src/replica/deficits.rs) examines only the skipped interval, which ends at the log
floor. A later load whose staged slices are lost is recorded as `LostCommits::Only`, and the replicas then skip its deletion too.
"""

import json
import shutil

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
    return json.loads(result.stdout)


def case():
    with Cluster(6, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_batch(cluster, voter, "deleted", "2026-11-01")
        copy_data_directory(cluster, group[0])
        # A node of the other group that flushes rarely holds the log.
        slow_node = next(index for index in range(6) if index != voter and index not in group)
        if not IS_CONTROL:
            cluster.kill_nodes(slow_node)
            argv = cluster.nodes[slow_node]["argv"]
            argv[argv.index("--flush-interval") + 1] = "40s"
            cluster.restart_nodes(slow_node)
            wait_until(lambda: cluster.request("GET", "/v1/ready", index=slow_node)[0] == 200, 30, "readiness")
        path = cluster.write_file("corrected.csv", format_rows("corrected", "2026-11-01"))
        replaced_range = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
        sequence = run_command(cluster, "load", "ads", path, *replaced_range, "--url", cluster.urls[voter])["sequence"]
        if IS_CONTROL:
            commit_batch(cluster, voter, "lost", "2026-11-05")
        wait_until(lambda: "deleted" not in count_events(cluster, voter), 30, "the load to be visible")

        result = abandon_group(cluster, voter, group)
        if result.returncode != 0:
            assert "were deleted" in result.stderr, result.stderr
            return print(f"abandon-data refused: {result.stderr}")
        purge_path = f"/v1/cluster/purges/{sequence}"
        wait_until(lambda: cluster.request("GET", purge_path, index=voter)[1].get("is_complete"), 90, "the purge")
        counts = count_events(cluster, voter)
        check("deleted" not in counts, f"the purge is complete, but deleted events have returned: {counts}")


run_case(case)
