"""A copy of a voter's disk that never gets to vote stops the running voter, and commits stay stopped after it is gone.

Steps, on three nodes:
1. Copy the disk of follower V. Kill follower D, and commit a batch on the other two.
2. Start the copy on another machine, where it waits for D. Kill it after three seconds.
3. Send a batch for 40 seconds.
With --control, the copy does not start.

Got: `no_quorum` until D returns or the quorum is overridden. V is not ready, so it answers no query either.
Expected: commits continue, as before 5fb327ae. The copy has acknowledged nothing, nobody has restarted V, and its disk is
current. docs/guarantees.md: "Loads and queries continue with one replica of every partition lost".

Cause: `announce_generation` (crates/catalog/src/raft/lifecycle.rs) makes each reachable voter save the copy's generation in
the first round, before it is known that all can answer. `wait_until_superseded` then restarts V, and `is_newest` in
`resume_lineage` refuses its restart record, so it awaits D too.

Needs: root, `unshare`, `setpriv` and `ip`.
"""

import tempfile
import time

from history_cluster import NamespaceCluster, Node, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until


def send_batch(node, timeout):
    """Return the first successful (status, reply), or the last one within `timeout` seconds."""
    body, deadline = "user_id,timestamp,event_type\nana,1790000000,click\n", time.monotonic() + timeout
    while True:
        status, reply, _ = node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        if status == 200 or time.monotonic() > deadline:
            return status, reply
        time.sleep(0.5)


def case():
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        wait_until(lambda: len(cluster.find_nodes("voter")) == 3, 60, "three voters")
        [leader] = cluster.find_nodes("leader")
        original, dead_node = (node for node in cluster.nodes if node is not leader)
        assert leader.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        # Lets the voters finish the exchange of lineages that follows their promotion.
        time.sleep(3)
        copy = Node(cluster, 3)
        copy.zone, copy.directory, copy.is_member = original.zone, cluster.copy_disk(original), False
        cluster.nodes.append(copy)
        cluster.kill_node(dead_node)
        assert send_batch(leader, 30)[0] == 200
        if not IS_CONTROL:
            cluster.start_node(copy)
            wait_until(lambda: copy.send_request("GET", "/v1/ready")[0] == 503, 30, "the copy to listen")
        time.sleep(3)
        cluster.kill_node(copy)
        status, reply = send_batch(leader, 40)
        readiness = original.send_request("GET", "/v1/ready")[:2]
        check(status == 200, f"40 s after the copy ended, a batch got {status} {reply}; the original has {readiness}")


enter_namespaces()
run_case(case)
