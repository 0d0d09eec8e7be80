"""`remove-node` of a live node waits without a message while a node is down and only two others run.

Steps: of four nodes, kill the only one of the third zone. Remove one of the two nodes of the first zone. With --control the
cluster has five nodes.

Got: the command does not return, and the node stays `draining`, until the dead node returns or is removed.
Expected: three voters remain, as docs/guarantees.md requires. The command fails and names the dead node, and the removal
completes unaided once that returns. In the control the command succeeds.

Cause: the leaving node has taken the dead node's vote. `choose_voters` (crates/catalog/src/leader/placement/voters.rs) keeps
a draining voter while no third node is up, and the command does not say so.
"""

import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

NODE_COUNT = 5 if IS_CONTROL else 4
REMOVAL_TIMEOUT = 40


def case():
    with ManualCluster(NODE_COUNT, thread_count=1) as cluster:
        for index in range(NODE_COUNT):
            cluster.start_node(index)
        cluster.initialize(NODE_COUNT)
        cluster.wait_until_healthy(list(range(NODE_COUNT)))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "view") for number in range(100)])
        cluster.kill_nodes(2)

        def list_nodes():
            status, reply = cluster.request("GET", "/v1/cluster")
            nodes = reply["nodes"] if status == 200 else []
            return [(node["state"], node["voter"], node["partition_count"]) for node in nodes]

        wait_until(
            lambda: any(node[:2] == ("down", False) for node in list_nodes()), 30, "the dead node's vote to move"
        )
        time.sleep(1)
        body = {"node": cluster.addresses[3]}
        status, reply = cluster.request("POST", "/v1/cluster/remove-node", body, timeout=REMOVAL_TIMEOUT)
        context = f"remove-node gave {reply}; the states, votes and partition counts are {list_nodes()}"
        check(sum(is_voter for _, is_voter, _ in list_nodes()) == 3, context)
        if IS_CONTROL:
            return check(status == 200, context)
        check(status == 409 and cluster.addresses[2] in reply["error"]["message"], context)
        cluster.start_node(2)
        wait_until(lambda: [node[:2] for node in list_nodes()] == [("up", True)] * 3, REMOVAL_TIMEOUT, "the removal")


run_case(case)
