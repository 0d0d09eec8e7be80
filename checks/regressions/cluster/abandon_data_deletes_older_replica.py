"""`abandon-data` gives up, and deletes, all events of a replica that is only one batch behind the log floor.

Steps: six nodes and 10,000 flushed events. Copy the data directory of one node that is no voter, as a volume snapshot does.
Commit 100 more events and wait until the log is truncated. Destroy that node and the two others of its replica group. Start
it from the copy, and run `cluster abandon-data` with the other two. `--control` takes the copy after the second batch.

Got: exit 0. The loss record says "all commits" for half of the users, the node deletes its intact stores, and about 5,000
events remain, although it had all but about 50 of the lost group's events.

Expected: at least 10,000 events, or a refusal. docs/operations.md: "Nothing is given up that one replica still has."

Cause: a store below the log floor is dropped from its replica (crates/cluster/src/replica/follower.rs, `BelowLogFloor`), and
crates/cluster/src/replica/deficits.rs:50 reports it as `LostCommits::All`, like an empty disk. A loss cannot name the commits
after a sequence.
"""

import shutil
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

OLD_EVENT_COUNT = 10_000


def commit_and_flush_batch(cluster, index, event_count, timestamp):
    rows = "".join(f"u{number},{timestamp},click\n" for number in range(event_count))
    status, body = cluster.request(
        "POST",
        "/v1/datasets/ads/events",
        "user_id,timestamp,event_type\n" + rows,
        {"Content-Type": "text/csv"},
        index=index,
    )
    assert status == 200, body
    assert cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]}, index=index)[0] == 200
    wait_until(
        lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics", index=index)[1],
        30,
        "the log's truncation",
    )


def copy_data_directory(cluster, index):
    cluster.kill_nodes(index)
    shutil.copytree(cluster.nodes[index]["data_dir"], cluster.directory / "copy")
    cluster.restart_nodes(index)
    wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 30, "readiness")


def case():
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        nodes = {cluster.urls.index(node["url"]): node for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}
        voter = next(index for index, node in nodes.items() if node["voter"])
        restored, *destroyed = (index for index, node in nodes.items() if not node["voter"])
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        commit_and_flush_batch(cluster, voter, OLD_EVENT_COUNT, 1790000000)
        if not IS_CONTROL:
            copy_data_directory(cluster, restored)
        commit_and_flush_batch(cluster, voter, 100, 1790000001)
        if IS_CONTROL:
            copy_data_directory(cluster, restored)

        cluster.kill_nodes(restored, *destroyed)
        shutil.rmtree(cluster.nodes[restored]["data_dir"])
        shutil.move(cluster.directory / "copy", cluster.nodes[restored]["data_dir"])
        cluster.restart_nodes(restored)
        wait_until(
            lambda: (
                sorted(node["state"] for node in cluster.request("GET", "/v1/cluster", index=voter)[1]["nodes"])
                == ["down"] * 2 + ["up"] * 4
            ),
            60,
            "two nodes to be declared down",
        )
        result = cluster.run_command(
            "cluster",
            "abandon-data",
            *(cluster.urls[index] for index in destroyed),
            "--accept-data-loss",
            "--url",
            cluster.urls[voter],
        )
        if result.returncode != 0:
            return print(f"abandon-data refused: {result.stderr}")
        time.sleep(3)
        wait_until(lambda: cluster.query("ads", {"type": "count"}, index=voter)[0] == 200, 30, "queries to resume")
        event_count = cluster.query("ads", {"type": "count"}, index=voter)[1]["rows"][0]["events"]
        check(
            event_count >= OLD_EVENT_COUNT, f"the dataset has {event_count} events, expected at least {OLD_EVENT_COUNT}"
        )


run_case(case)
