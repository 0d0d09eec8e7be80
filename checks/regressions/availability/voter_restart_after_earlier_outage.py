"""Beside a dead voter, commits continue when one voter's process restarts.

Steps, on three nodes with default settings. Only processes are killed: no disk and no record in /dev/shm is touched.
  1. Kill node A. Restart node B while A is down. Start A again. The cluster is healthy and commits.
  2. Later, kill node C and leave it down. Commits continue.
  3. Restart the process of A.
With --control, B is not restarted in step 1.

Got: A never becomes ready, and every write fails with 503 no_quorum ("this voter restarted and waits for C") until C
returns or an operator overrides the quorum.
Expected: commits continue, as docs/guarantees.md promises for "the process of one voter at a time restarts, in any cluster".

Cause: a voter keeps the lineages of the others only in memory (KnownLineages, catalog/src/raft/restart_record.rs), and
learns them only from GetVoterStatus. B restarted while A was down, so B does not have the lineage of A. When A returns,
its GetVoterStatus carries no lineage, because that is not confirmed yet, and after the confirmation A never announces it:
run_voter (catalog/src/raft/lifecycle.rs) spawns exchange_lineages only for Origin::ThisBoot. So B cannot confirm A for
the rest of B's boot, although the status shows a healthy cluster.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

NODE_A, NODE_B, NODE_C = 0, 1, 2
RECOVERY_TIMEOUT_SECONDS = 45


def send_batch(cluster, index):
    body = f"user_id,timestamp,event_type,event_id\nana,2026-06-01T00:00:00Z,click,{time.time_ns()}\n"
    return cluster.request(
        "POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}, index=index, timeout=15
    )


def wait_for_commit(cluster, index):
    wait_until(lambda: send_batch(cluster, index)[0] == 200, 60, f"a commit on node {index}")


def is_healthy(cluster):
    status, body = cluster.request("GET", "/v1/cluster")
    return (
        status == 200
        and body["under_replicated_partitions"] == 0
        and all(node["state"] == "up" and node["voter"] for node in body["nodes"])
    )


def case():
    with Cluster(node_count=3) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        wait_until(lambda: is_healthy(cluster), 60, "a healthy cluster")
        time.sleep(3)

        cluster.kill_nodes(NODE_A)
        wait_for_commit(cluster, NODE_B)
        if not IS_CONTROL:
            cluster.kill_nodes(NODE_B)
            cluster.restart_nodes(NODE_B)
            wait_for_commit(cluster, NODE_B)
        cluster.restart_nodes(NODE_A)
        wait_until(lambda: is_healthy(cluster), 60, "a healthy cluster after the return of node A")
        for index in (NODE_A, NODE_B, NODE_C):
            wait_for_commit(cluster, index)
        time.sleep(15)

        cluster.kill_nodes(NODE_C)
        wait_for_commit(cluster, NODE_B)
        cluster.kill_nodes(NODE_A)
        cluster.restart_nodes(NODE_A)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_SECONDS
        while (reply := send_batch(cluster, NODE_B))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        check(
            reply[0] == 200,
            f"no commit for {RECOVERY_TIMEOUT_SECONDS} s after a process restart beside a dead voter: {reply}; "
            f"readiness of the restarted node: {cluster.request('GET', '/v1/ready', index=NODE_A)}",
        )


run_case(case)
