"""A cluster of 15 nodes goes from five voters to three when a replaced node is behind a firewall.

Steps: start 15 nodes, of which five vote. Give a node without a vote an empty disk, and start it again behind a firewall that
closes its port to the others. Its own connections work. With --control, there is no firewall. Requires root, for the namespaces.

Got: all 15 nodes are `up`, and only three vote, for as long as the firewall stays.
Expected: five voters. docs/guarantees.md: "five voters (15 nodes or more)", with which commits continue when a machine restarts
beside a dead voter. crates/catalog/src/leader/targets.rs: a node "is excluded from the plans only if that lowers no number of copies
or voters".

Cause: `choose_voters` (crates/catalog/src/leader/placement/voters.rs) removes `excluded_ids` from `members` before it compares their
number with `five_voter_node_count`.
"""

import shutil
import tempfile
import time

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

NODE_COUNT = 15
OBSERVATION_SECONDS = 40


def case():
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, NODE_COUNT, thread_count=1) as cluster:
        wait_until(lambda: len(cluster.find_nodes("voter")) == 5, 60, "five voters")
        voters = cluster.find_nodes("voter")
        node = [node for node in cluster.nodes if node not in voters][-1]
        cluster.kill_node(node)
        shutil.rmtree(node.directory)
        if not IS_CONTROL:
            cluster.set_rules(cluster.build_cut_rules(cluster.nodes, [node], "reject with tcp reset"))
        cluster.start_node(node)
        time.sleep(OBSERVATION_SECONDS)
        entries = wait_until(cluster.get_status, 30, "the status")["nodes"]
        voter_count, up_count = (
            sum(entry["voter"] for entry in entries),
            sum(entry["state"] == "up" for entry in entries),
        )
        print(f"{up_count} nodes are up, and {voter_count} vote")
        check(voter_count >= 5, f"expected 5 voters among {up_count} nodes that are up, got {voter_count}")


enter_namespaces()
run_case(case)
