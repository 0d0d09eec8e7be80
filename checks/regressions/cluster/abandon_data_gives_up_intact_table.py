"""`abandon-data` gives up a lookup table of which an old copy has every row.

Steps: six nodes. Put a table of 1,000 rows and commit a batch. Copy the data directory of a node that is no voter, and commit
another batch of events. Destroy the replica group of that node, start it from the copy, and run `cluster abandon-data` with
the other two. Query by a column of the table. With --control, the copy is taken after the last batch.

Got: the status records a lost interval for the table, and the query gets 400 'table "t" has lost rows with the nodes that held
them; put it again', although no commit in that interval concerns the table. An audience is stored in the same way.
Expected: the answer. docs/operations.md: "Nothing is given up that one replica still has."

Cause: `find_stale_deficit` (crates/cluster/src/replica/deficits.rs) reports an interval for every store below the log floor,
also if the catalog shows that its table was committed before the interval and has had no erasure since.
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


def case():
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        voter, group = list_nodes(cluster)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        rows = "user_id,tier\n" + "".join(f"u{number},gold\n" for number in range(EVENT_COUNT))
        assert (
            cluster.request("PUT", "/v1/datasets/ads/tables/t?key=user_id", rows, {"Content-Type": "text/csv"})[0]
            == 200
        )
        commit_batch(cluster, voter, "first", "2026-11-01")
        if not IS_CONTROL:
            copy_data_directory(cluster, group[0])
        commit_batch(cluster, voter, "second", "2026-11-02")
        if IS_CONTROL:
            copy_data_directory(cluster, group[0])
        result = abandon_group(cluster, voter, group)
        assert result.returncode == 0, result.stderr
        time.sleep(3)
        count_events(cluster, voter)
        status, reply = cluster.query("ads", {"type": "count", "breakdown": ["t.tier"]}, index=voter)
        check(status == 200 and [row["group"] for row in reply["rows"]] == [["gold"]], f"{status} {reply}")


run_case(case)
