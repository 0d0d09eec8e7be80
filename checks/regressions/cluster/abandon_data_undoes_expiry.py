"""`abandon-data` brings back expired events: for up to a day, or for good if the time to live is then raised or removed.

Steps: six nodes. Commit 1,000 events that are 200 days old and 1,000 newer ones, and copy the data directory of a node that is
no voter. Set a time to live of 90 days, which deletes the old events, and wait until the log is truncated. Destroy the replica
group of that node, start it from the copy, and run `cluster abandon-data` with the other two. Wait for the purge of the
expiry. With --control, the time to live is turned off before the command.

Got: exit 0 and `"is_complete": true`, while about 500 of the expired events are in every answer. The next expiry is a day away.
Expected: a refusal, as with --control, or no expired event. docs/operations.md: "The command refuses, and names a directory, if
an old copy lacks a deletion, since deleted events would return". docs/deletion.md: "From that snapshot on, no node returns the
events", and an event is visible for at most one interval beyond its time to live.

Cause: `may_lack_deletion` (crates/cluster/src/replica/deficits.rs) ignores an expiry for which `will_repeat` holds, but nothing
brings the next expiry forward, and `SetTimeToLive` may cancel it. The cutoff is in `DeletionKind::Expiry`, so `abandon-data`
could repeat the deletion itself.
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
    cluster.kill_nodes(*group)
    shutil.rmtree(cluster.nodes[restored]["data_dir"])
    shutil.move(cluster.directory / "copy", cluster.nodes[restored]["data_dir"])
    cluster.restart_nodes(restored)

    def list_states():
        return sorted(node["state"] for node in cluster.request("GET", "/v1/cluster", index=voter)[1]["nodes"])

    wait_until(lambda: cluster.request("GET", "/v1/ready", index=restored)[0] == 200, 30, "readiness")
    wait_until(lambda: list_states() == ["down"] * 2 + ["up"] * 4, 60, "two nodes to be declared down")
    urls = [cluster.urls[index] for index in destroyed]
    return cluster.run_command("cluster", "abandon-data", *urls, "--accept-data-loss", "--url", cluster.urls[voter])


def set_time_to_live(cluster, time_to_live):
    assert cluster.request("PUT", "/v1/datasets/ads/time-to-live", {"time_to_live": time_to_live})[0] == 200


def case():
    with Cluster(6, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        old_date, new_date = (
            time.strftime("%Y-%m-%d", time.gmtime(time.time() - day_count * 86_400)) for day_count in (200, 10)
        )
        commit_batch(cluster, voter, "expired", old_date)
        commit_batch(cluster, voter, "kept", new_date)
        copy_data_directory(cluster, group[0])
        set_time_to_live(cluster, "90d")
        wait_until(lambda: "expired" not in count_events(cluster, voter), 30, "the expiry")
        sequence = cluster.request("GET", "/v1/datasets/ads/deletions")[1]["deletions"][0]["sequence"]
        commit_batch(cluster, voter, "lost", new_date)
        if IS_CONTROL:
            set_time_to_live(cluster, None)

        result = abandon_group(cluster, voter, group)
        if result.returncode != 0:
            assert "were deleted" in result.stderr, result.stderr
            return print(f"abandon-data refused: {result.stderr}")
        purge_path = f"/v1/cluster/purges/{sequence}"
        wait_until(lambda: cluster.request("GET", purge_path, index=voter)[1].get("is_complete"), 90, "the purge")
        counts = count_events(cluster, voter)
        check("expired" not in counts, f"the purge is complete, but expired events have returned: {counts}")


run_case(case)
