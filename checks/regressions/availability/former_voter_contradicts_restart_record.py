"""A former voter contradicts a valid restart record, so a process restart beside a dead voter stops all commits.

Steps, on four nodes that are all in `--join`:
1. Pause the voter X until the fourth node has replaced it. Resume it; it stays a member without a vote.
2. Reboot the machine of voter V, and wait until the cluster is healthy.
3. At any later time, kill voter D and restart the process of V. Send a batch for 40 seconds.
With --control, step 2 restarts only the process of V.

Got: `no_quorum`, "this voter restarted and waits for" D, although three of four nodes run. D is never replaced.
Expected: commits continue. docs/guarantees.md promises that beside a dead voter if "the process of one voter at a time restarts".

Cause: `delete_log` (crates/catalog/src/raft/lifecycle.rs) keeps the known lineages, which `learn_lineage` no longer updates. V
asks X as a seed, and `is_lineage_confirmed` (raft/recovery.rs) takes its outdated lineage of V for a later one.

Needs: root, `unshare`, `setpriv` and `ip`.
"""

import signal
import tempfile
import time

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

LINEAGE_EXCHANGE_SECONDS = 5


def send_batch(node, timeout):
    """Return the first successful (status, reply), or the last one within `timeout` seconds."""
    body, deadline = "user_id,timestamp,event_type\nana,1790000000,click\n", time.monotonic() + timeout
    while True:
        status, reply, _ = node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        if status == 200 or time.monotonic() > deadline:
            return status, reply
        time.sleep(0.5)


def has_lost_vote(node, observer):
    status, body, _ = observer.send_request("GET", "/v1/cluster")
    return status == 200 and not any(entry["voter"] and node.address in entry["url"] for entry in body["nodes"])


def wait_for_lineage_exchange(cluster):
    assert cluster.wait_until_healthy(60)
    wait_until(lambda: len(cluster.find_nodes("voter")) == 3, 60, "three voters")
    time.sleep(LINEAGE_EXCHANGE_SECONDS)


def case():
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 4, thread_count=1) as cluster:
        wait_for_lineage_exchange(cluster)
        # Zone a has two nodes, so its vote does not move back.
        former_voter, voter, dead_voter = sorted(cluster.find_nodes("voter"), key=lambda node: node.zone)
        assert voter.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        cluster.signal_node(former_voter, signal.SIGSTOP)
        wait_until(lambda: has_lost_vote(former_voter, voter), 60, "the paused voter to be replaced")
        cluster.signal_node(former_voter, signal.SIGCONT)
        wait_for_lineage_exchange(cluster)

        cluster.kill_node(voter)
        if not IS_CONTROL:
            cluster.clear_volatile_record(voter)
        cluster.start_node(voter)
        wait_for_lineage_exchange(cluster)
        assert former_voter not in cluster.find_nodes("voter")

        cluster.kill_node(dead_voter)
        cluster.kill_node(voter)
        cluster.start_node(voter)
        status, reply = send_batch(former_voter, 40)
        check(status == 200, f"40 s after the restart of a process, a batch got {status} {reply}")


enter_namespaces()
run_case(case)
