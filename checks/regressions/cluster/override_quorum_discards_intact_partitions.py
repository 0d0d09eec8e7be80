"""`override-quorum` from a voter that lacks one commit discards all history of the partitions on other nodes.

Steps: six nodes, so the three voters are one replica group and the other three nodes hold half of the partitions.
Commit 10,000 events and wait until the log is truncated past them. Kill one voter. Commit one batch of 100 events. Kill
the other two voters for good, and start the first again. Run `cluster override-quorum --accept-data-loss`. If queries
still fail, restart the three other nodes, and then run `cluster abandon-data` with the two lost voters, as
docs/operations.md prescribes. `--control` kills the first voter after the batch, so that its Raft log has that commit.

Got: the three nodes that never failed drop every store ("it has applied an epoch at sequence N that the catalog does
not have"), and every query fails with 503 partition_unavailable, also after their restart. `abandon-data` then records
all events of their partitions as lost and deletes the files: about 5,000 of the 10,000 old events remain.

Expected: at least the 10,000 old events. docs/guarantees.md says of an unreachable majority only that "Commits that only
they knew are gone", and docs/operations.md of abandon-data that "Nothing is given up that one replica still has".

Cause: `OpenStore::check_history` (crates/cluster/src/replica/state.rs:265) returns `Diverged` for a store that is ahead
of the surviving log, and supervisor.rs:40 and placement.rs:53 discard the whole store, although it retains the snapshot
at the surviving log's last epoch. `Recovery::obtain_store` (recovery.rs:98) can only copy from a peer, and all peers have
diverged alike. deficits.rs:50 reports a replica without an open store as `LostCommits::All`.
"""

import json
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

OLD_EVENT_COUNT = 10_000


def send_batch(cluster, index, event_count, timestamp):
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


def poll_event_count(cluster, index, timeout):
    """Return the event count and None, or None and the last error if no query succeeds within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while True:
        status, body = cluster.query("ads", {"type": "count"}, index=index)
        if status == 200:
            return sum(row["events"] for row in body["rows"]), None
        if time.monotonic() > deadline:
            return None, f"{status} {json.dumps(body)[:160]}"
        time.sleep(0.5)


def run_scenario():
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        send_batch(cluster, 0, OLD_EVENT_COUNT, 1790000000)
        wait_until(
            lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "the log's truncation"
        )
        nodes = {cluster.urls.index(node["url"]): node for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]}
        leader = next(index for index, node in nodes.items() if node["leader"])
        survivor, follower = (index for index, node in nodes.items() if node["voter"] and not node["leader"])
        non_voters = [index for index, node in nodes.items() if not node["voter"]]

        if not IS_CONTROL:
            cluster.kill_nodes(survivor)
        send_batch(cluster, leader, 100, 1790000001)
        cluster.kill_nodes(leader, follower, *([survivor] if IS_CONTROL else []))
        cluster.restart_nodes(survivor)
        time.sleep(4)
        result = cluster.run_command(
            "cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]
        )
        assert result.returncode == 0, result.stderr

        event_count, error = poll_event_count(cluster, survivor, 20)
        if error:
            print(f"after the override: {error}")
            for index in non_voters:
                cluster.kill_nodes(index)
                cluster.restart_nodes(index)
                wait_until(lambda: cluster.request("GET", "/v1/ready", index=index)[0] == 200, 60, "readiness")
            print("after a restart of the three replicas:", poll_event_count(cluster, survivor, 10))
            result = cluster.run_command(
                "cluster",
                "abandon-data",
                cluster.urls[leader],
                cluster.urls[follower],
                "--accept-data-loss",
                "--url",
                cluster.urls[survivor],
            )
            print(f"abandon-data exited with {result.returncode} {result.stderr}")
            event_count, error = poll_event_count(cluster, survivor, 20)
        check(
            not error and event_count >= OLD_EVENT_COUNT,
            f"the dataset has {event_count} events ({error=}), expected at least {OLD_EVENT_COUNT}",
        )


def case():
    # If the leader replaces the killed voter before it is killed itself, the new voter has the commit.
    for _ in range(1 if IS_CONTROL else 3):
        run_scenario()


run_case(case)
