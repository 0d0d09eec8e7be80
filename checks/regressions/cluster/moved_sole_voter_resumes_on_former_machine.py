"""The directory that a sole voter left on its former machine acknowledges writes, and never notices the grown cluster.

Steps: found a cluster of one node and commit 100 events. Stop it, copy its directory to a second machine (another
/dev/shm) and start it there under the same advertised address. Grow to three nodes and commit 100 more. Stop all nodes.
Start the node on the first machine, which has not rebooted, with all three addresses in --join, and send 100 events.
Start the other two nodes. With --control, the first machine has rebooted. Requires root, for the namespaces.

Got: the old directory starts at once and acknowledges the batch with sequence 2, which the cluster had already issued.
It does not stop when it meets the cluster. In three runs of six, its history replaced the cluster's: the 100 events that
all three nodes had acknowledged vanished, twice with a healthy status. Otherwise its own batch was lost, or queries for a
new commit timed out on all nodes.
Expected: no acknowledgement while the nodes of --join are silent. docs/guarantees.md says even of a copy without a
--join list: "At its first contact with the cluster it stops and keeps its files".

Cause: `resume_lineage` (crates/catalog/src/raft/lifecycle.rs) takes `statuses.is_sole_voter` as the confirmation of a
restart record. The record proves only that no copy ran on this machine. A resumed sole voter neither awaits its seeds nor
calls `save_unverified_position`, so `sole_voter::check_history` never detects the divergence.
"""

import shutil
import tempfile
import time
from pathlib import Path

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

EVENT_COUNT = 100


def send_batch(node, event_type, timeout=30):
    rows = "".join(f"user-{index},1790000000,{event_type}\n" for index in range(EVENT_COUNT))
    headers = {"Content-Type": "text/csv", "Idempotency-Key": event_type}

    def try_commit():
        body = "user_id,timestamp,event_type\n" + rows
        status, reply, _ = node.send_request("POST", "/v1/datasets/ads/events", body, headers)
        return status == 200 and reply["sequence"]

    return wait_until(try_commit, timeout, f"the commit of {event_type}")


def case():
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 1, thread_count=1) as cluster:
        node = cluster.nodes[0]
        assert node.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        send_batch(node, "first")
        cluster.kill_node(node)
        first_machine = (node.directory, node.volatile_directory)
        node.directory, node.volatile_directory = Path(directory) / "moved", Path("/dev/shm/moved")
        shutil.copytree(first_machine[0], node.directory)
        cluster.start_node(node)
        other_nodes = [cluster.add_node(), cluster.add_node()]
        wait_until(lambda: len(cluster.find_nodes("voter")) == 3, 60, "three voters")
        assert cluster.wait_until_healthy(60)
        second_sequence = send_batch(node, "second")
        time.sleep(2)
        for member in cluster.nodes:
            cluster.kill_node(member)

        node.directory, node.volatile_directory = first_machine
        if IS_CONTROL:
            cluster.clear_volatile_record(node)
        cluster.start_node(node)
        try:
            third_sequence = send_batch(node, "third", timeout=8)
        except TimeoutError:
            third_sequence = None
        time.sleep(2)
        for member in other_nodes:
            cluster.start_node(member)
        is_healthy = cluster.wait_until_healthy(30)
        sequence = send_batch(other_nodes[0], "last")
        query = {"type": "count", "breakdown": ["event_type"], "min_snapshot": sequence}
        status, reply, _ = other_nodes[0].send_request("POST", "/v1/datasets/ads/query", query)
        counts = {row["group"][0]: row["events"] for row in reply["rows"]} if status == 200 else reply
        expected = dict.fromkeys(["first", "second", "last", *["third"] * bool(third_sequence)], EVENT_COUNT)
        check(
            counts == expected, f"{second_sequence=}, {third_sequence=}, {is_healthy=}: {counts}, expected {expected}"
        )


enter_namespaces()
run_case(case)
