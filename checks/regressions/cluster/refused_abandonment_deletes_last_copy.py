"""`abandon-data` removes the named nodes although it refuses, so one that returns deletes the last current copy.

Steps: six nodes. Copy the data directory of a node that is no voter. Delete some events, commit another batch and wait until
the log is truncated. Kill the replica group of that node, start it from the copy, and run `cluster abandon-data` with the other
two, which refuses. Then start one of those two with its own disk. With --control the command is not run.

Got: the returning node deletes its stores. Every query fails with `partition_unavailable`.
Expected: every event, as in the control. The refusal says "no loss is recorded", and docs/operations.md: "One returning disk
ends that".

Cause: `Node::abandon_data` (crates/cluster/src/abandonment.rs) committed `AbandonNodes` before it asked the replicas.
"""

import os
import shutil
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

EVENT_COUNT = 1_000
RECOVERY_TIMEOUT = 30
QUERY = {"type": "count", "breakdown": ["event_type"], "cache": False}


def commit_batch(cluster, index, event_type, date):
    rows = "".join(f"u{number},{date}T12:00:00Z,{event_type}\n" for number in range(EVENT_COUNT))
    body, headers = "user_id,timestamp,event_type\n" + rows, {"Content-Type": "text/csv"}
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers, index=index)
    assert status == 200, reply
    assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]}, index=index)[0] == 200
    wait_until(
        lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1], 60, "the truncation"
    )


def restart_node(cluster, index):
    cluster.restart_nodes(index)
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 30, "readiness")


def case():
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        nodes = {cluster.urls.index(node["url"]): node for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}
        voter = next(index for index, node in nodes.items() if node["voter"])
        restored, *lost = [index for index, node in nodes.items() if not node["voter"]]
        data_directory = cluster.nodes[restored]["data_dir"]
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_batch(cluster, voter, "deleted", "2026-01-01")
        cluster.kill_nodes(restored)
        shutil.copytree(data_directory, cluster.directory / "copy")
        restart_node(cluster, restored)
        assert cluster.request("POST", "/v1/datasets/ads/deletions", {"before": "2026-02-01T00:00:00Z"})[0] == 200
        commit_batch(cluster, voter, "kept", "2026-03-01")

        cluster.kill_nodes(restored, *lost)
        shutil.rmtree(data_directory)
        shutil.move(cluster.directory / "copy", data_directory)
        restart_node(cluster, restored)

        def list_states():
            return sorted(node["state"] for node in cluster.request("GET", "/v1/cluster", index=voter)[1]["nodes"])

        wait_until(lambda: list_states() == ["down"] * 2 + ["up"] * 4, 60, "two nodes to be declared down")
        if not IS_CONTROL:
            arguments = [*(cluster.urls[index] for index in lost), "--accept-data-loss", "--url", cluster.urls[voter]]
            result = cluster.run_command("cluster", "abandon-data", *arguments)
            assert "no loss is recorded" in result.stderr, result.stderr
        restart_node(cluster, lost[0])
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while (response := cluster.query("ads", QUERY, index=voter))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        paths = os.listdir(os.path.join(cluster.nodes[lost[0]]["data_dir"], "replicas"))
        check(response[0] == 200, f"the query gave {response[1]}; the returning node has {len(paths)} stores")
        counts = {row["group"][0]: row["events"] for row in response[1]["rows"]}
        check(counts == {"kept": EVENT_COUNT}, f"the counts are {counts}")


run_case(case)
