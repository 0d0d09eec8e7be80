"""`remove-node` gives up copies and votes without a successor while the leader cannot connect to the new nodes.

Steps: three nodes have 1,000 events. Replace two of them, one at a time: start a new node in its zone, wait until that is
ready, run `remove-node` for the old one, and switch it off once the command succeeds. The first node, which leads, cannot open
connections to the new ones. Then empty the first node's disk, end the partition and start that node again. With --single only one
node is replaced, and the first node is merely killed. With --control there is no partition. Requires root, for the namespaces.

Got: each removal succeeds within seconds although nothing has moved. Three nodes are `up`, but the first has the only copy of every
partition and the only vote, so its disk takes all events with it. With --single two copies and two votes remain, and
writes fail with `no_quorum` while one node of three is down.
Expected: the removal waits, as it did before nodes were excluded. docs/operations.md, Shrinking: "The command returns when the node
can be switched off", and only "below three nodes, the number of copies falls". docs/guarantees.md: one empty disk is repaired "in
a cluster of three or more, on top of" one-way partitions, and loads continue with one replica lost "while nodes join or leave".

Cause: `Planner::plan` (crates/catalog/src/leader/placement/mod.rs) and `choose_voters` (voters.rs) drop `excluded_ids` from the
members, so they plan for a cluster that shrinks below three. `release_surplus_replicas` (moves.rs) accepts a group of any size if the
other replicas are leaving, and `missing_count` keeps no draining voter.
"""

import shutil
import sys
import tempfile
import time

from history_cluster import NamespaceCluster, Node, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

IS_SINGLE = "--single" in sys.argv
EVENT_COUNT = 1000
REMOVAL_TIMEOUT = 30
RECOVERY_TIMEOUT = 45
# The segments of a leaving node can delay its removal until the next flush, which must precede REMOVAL_TIMEOUT.
NODE_OPTIONS = ["--flush-interval", "2s"]


def send_events(node, event_type):
    rows = "".join(f"{index},1790000000,{event_type}\n" for index in range(EVENT_COUNT))
    body = "user_id,timestamp,event_type\n" + rows
    return node.send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})


def retry_request(send_request):
    """Return the first successful (status, body), or the last one after RECOVERY_TIMEOUT."""
    deadline = time.monotonic() + RECOVERY_TIMEOUT
    while (response := send_request())[0] != 200 and time.monotonic() < deadline:
        time.sleep(0.5)
    return response[:2]


def replace_node(cluster, leader, old_node):
    new_node = cluster.add_node(old_node.zone)
    wait_until(lambda: new_node.send_request("GET", "/v1/ready")[0] == 200, 30, f"node {new_node.index} to be ready")
    time.sleep(3)

    def remove_node():
        body = {"node": old_node.address}
        return leader.send_request("POST", "/v1/cluster/remove-node", body, timeout=REMOVAL_TIMEOUT)[0] == 200

    if not remove_node():
        # The removal may wait for the end of the partition.
        cluster.set_rules([])
        wait_until(remove_node, 90, f"the removal of node {old_node.index}")
    cluster.kill_node(old_node)
    old_node.is_member = False


def case():
    with (
        tempfile.TemporaryDirectory() as directory,
        NamespaceCluster(directory, 3, NODE_OPTIONS, thread_count=1) as cluster,
    ):
        (leader,) = cluster.find_nodes("leader")
        assert leader.send_request("PUT", "/v1/datasets/ads", {})[0] == 200
        sequence = send_events(leader, "view")[1]["sequence"]
        if not IS_CONTROL:
            cluster.set_rules(cluster.build_cut_rules([leader], [Node(cluster, 3), Node(cluster, 4)]))
        for old_node in [node for node in cluster.nodes if node is not leader][: 1 if IS_SINGLE else 2]:
            replace_node(cluster, leader, old_node)
        nodes = [(node["state"], node["voter"], node["partition_count"]) for node in cluster.get_status()["nodes"]]
        context = f"after remove-node, the states, votes and partition counts were {nodes}"

        cluster.kill_node(leader)
        cluster.set_rules([])
        if not IS_SINGLE:
            shutil.rmtree(leader.directory)
            cluster.start_node(leader)
        node, query = cluster.nodes[3], {"type": "count", "min_snapshot": sequence, "timeout": "5s"}
        status, reply = retry_request(lambda: node.send_request("POST", "/v1/datasets/ads/query", query))
        check(status == 200, f"the query gave {reply}; {context}")
        status, reply = retry_request(lambda: send_events(node, "click"))
        check(status == 200, f"the write gave {reply}; {context}")


enter_namespaces()
run_case(case)
