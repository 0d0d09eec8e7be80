"""`override-quorum` from an older log makes healthy nodes delete their stores, without `abandon-data`.

Steps: six nodes, so the three voters are one replica group and the other three nodes hold half of the partitions.
1. Load 10,000 events into a new dataset. Copy the disk of one voter before the log floor passes the load. (A down
   non-voter holds the floor meanwhile, so that the timing is deterministic.)
2. With all nodes up, commit one batch of 100 events, and wait until the log is truncated.
3. Lose the three voters. Start the copy, which has the load's commit, and run `cluster override-quorum`.
`--control` copies the disk after step 2, so that its Raft log has every commit.

Got: within seconds the three nodes that never failed delete all their run files, the only copies of half of the events.
All queries fail with 503 partition_unavailable. Nobody ran `abandon-data`.
Expected: the 10,000 events, whose commit the surviving log has. docs/guarantees.md gives up only the commits that the
surviving log lacks, and docs/operations.md says "Nothing is given up that one replica still has".

Cause: the stores are ahead of the surviving log, so `check_history` reports `Diverged` (as in
override_quorum_discards_intact_partitions, where the files remain). Here the surviving log's floor is not above the
dataset's creation, so `Recovery::obtain_store` (crates/cluster/src/replica/recovery.rs:100) opens an empty store to replay
the log. `remove_unused` (directories.rs:76-81) counts that empty store as healthy, since `created_sequence >= log_floor`,
and destroys the old directory. The replay never succeeds: the staged slices were deleted when the lost log was truncated.
"""

import json
import shutil
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

LOADED_EVENT_COUNT = 10_000


def create_csv(event_count, timestamp):
    return "user_id,timestamp,event_type\n" + "".join(f"u{number},{timestamp},click\n" for number in range(event_count))


def list_run_files(cluster, indexes):
    return [path for index in indexes for path in Path(cluster.nodes[index]["data_dir"]).glob("replicas/*/*.run")]


def get_nodes(cluster, index):
    status, body = cluster.request("GET", "/v1/cluster", index=index)
    return {cluster.urls.index(node["url"]): node for node in body["nodes"]} if status == 200 else {}


def is_log_truncated(cluster):
    replies = [cluster.request("GET", "/metrics", index=index) for index in range(6)]
    return all(status == 200 and b"userseq_log_segments 0" in body for status, body in replies)


def copy_disk(cluster, index):
    cluster.kill_nodes(index)
    shutil.copytree(cluster.nodes[index]["data_dir"], cluster.directory / "copy")


def case():
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        nodes = wait_until(
            lambda: (nodes := get_nodes(cluster, 0)) and sum(node["voter"] for node in nodes.values()) == 3 and nodes,
            30,
            "three voters",
        )
        voters = [index for index, node in nodes.items() if node["voter"]]
        non_voters = [index for index in nodes if index not in voters]
        leader = next(index for index in voters if nodes[index]["leader"])
        survivor = next(index for index in voters if index != leader)

        cluster.kill_nodes(non_voters[0])
        wait_until(lambda: get_nodes(cluster, leader)[non_voters[0]]["state"] == "down", 30, "the non-voter to be down")
        path = cluster.write_file("events.csv", create_csv(LOADED_EVENT_COUNT, 1790000000))
        result = cluster.run_command("load", "ads", path, "--url", cluster.urls[survivor])
        assert result.returncode == 0, result.stderr
        if not IS_CONTROL:
            copy_disk(cluster, survivor)
            cluster.restart_nodes(survivor)
        cluster.restart_nodes(non_voters[0])
        wait_until(
            lambda: all(cluster.request("GET", "/v1/ready", index=index)[0] == 200 for index in range(6)),
            60,
            "readiness",
        )

        status, reply = cluster.request(
            "POST", "/v1/datasets/ads/events", create_csv(100, 1790000001), {"Content-Type": "text/csv"}, index=leader
        )
        assert status == 200, reply
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]}, index=leader)[0] == 200
        wait_until(lambda: is_log_truncated(cluster), 40, "the log's truncation")
        wait_until(
            lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 40, "full replication"
        )
        time.sleep(5)
        run_files = list_run_files(cluster, non_voters)

        cluster.kill_nodes(*(index for index in voters if index != survivor))
        if IS_CONTROL:
            copy_disk(cluster, survivor)
        else:
            cluster.kill_nodes(survivor)
        shutil.rmtree(cluster.nodes[survivor]["data_dir"])
        shutil.move(cluster.directory / "copy", cluster.nodes[survivor]["data_dir"])
        cluster.restart_nodes(survivor)
        time.sleep(4)
        result = cluster.run_command(
            "cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]
        )
        assert result.returncode == 0, result.stderr

        time.sleep(10)
        deadline = time.monotonic() + 20
        while (reply := cluster.query("ads", {"type": "count"}, index=survivor))[
            0
        ] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        remaining_file_count = sum(path.exists() for path in run_files)
        event_count = reply[1]["rows"][0]["events"] if reply[0] == 200 else None
        check(
            event_count is not None and event_count >= LOADED_EVENT_COUNT,
            f"the nodes that never failed kept {remaining_file_count} of {len(run_files)} run files; the count is {event_count}, "
            f"expected at least {LOADED_EVENT_COUNT}: {reply[0]} {json.dumps(reply[1])[:200]}",
        )


run_case(case)
