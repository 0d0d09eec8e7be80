"""`restore` overwrites a dataset's events if the first node in `--url` has not seen them.

Steps: three nodes in private namespaces (requires root and nftables). Back up a purchase with revenue 1, and create the
empty dataset `ads`. Cut one follower off from its peers; clients still reach it. Load the same purchase with revenue 5
into `ads` through the others. Run `restore ads` with all three URLs, that node's first. `--control` lists it last.

Got: exit 0, and the revenue is 1. In the control the command refuses with "has events".

Expected: a refusal. docs/backup.md, Safety: "`restore` refuses a dataset that has events".

Cause: the guard (crates/backup/src/restore.rs:33) is a `count` at whatever snapshot one node has, and the writes then
fail over to healthy nodes. Neither the beginning nor the commit of the load is conditional on an empty dataset. Events
that are acknowledged and not yet visible pass the guard too.
"""

import json
import subprocess
import tempfile
import time
from pathlib import Path

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

CONTENT = "user_id,timestamp,event_type,event_id,revenue\nalice,2026-11-01T10:00:00Z,purchase,e1,1\n"


def run_command(cluster, nodes, *arguments):
    urls = ",".join(node.address for node in nodes)
    argv = [cluster.binary_path, *map(str, arguments), "--url", urls]
    return subprocess.run(argv, check=False, capture_output=True, text=True, timeout=120)


def run_checked_command(cluster, nodes, *arguments):
    result = run_command(cluster, nodes, *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def cut_off_follower(cluster):
    """Return the node that is cut off and the others, once they have declared it down."""
    leader = cluster.find_nodes("leader")[0]
    cut_node = next(node for node in cluster.nodes if node is not leader)
    other_nodes = [node for node in cluster.nodes if node is not cut_node]
    # The node first gets the newest snapshot.
    time.sleep(1)
    rules = cluster.build_cut_rules([cut_node], other_nodes) + cluster.build_cut_rules(other_nodes, [cut_node])
    cluster.set_rules(rules)
    wait_until(
        lambda: any(entry["state"] == "down" for entry in leader.send_request("GET", "/v1/cluster")[1]["nodes"]),
        30,
        "the node to be declared down",
    )
    return cut_node, other_nodes


def case():
    with (
        tempfile.TemporaryDirectory(prefix="userseq-repro-") as directory,
        NamespaceCluster(directory, 3, thread_count=1) as cluster,
    ):
        events_path, backup_directory = Path(directory, "events.csv"), Path(directory, "backup")
        events_path.write_text(CONTENT)
        run_checked_command(cluster, cluster.nodes, "load", "source", events_path)
        run_checked_command(cluster, cluster.nodes, "backup", "source", backup_directory)
        definition = {"properties": {"revenue": "integer"}}
        assert cluster.nodes[0].send_request("PUT", "/v1/datasets/ads", definition)[0] == 200
        cut_node, other_nodes = cut_off_follower(cluster)
        events_path.write_text(CONTENT.replace(",1\n", ",5\n"))
        run_checked_command(cluster, other_nodes, "load", "ads", events_path)
        nodes = [*other_nodes, cut_node] if IS_CONTROL else [cut_node, *other_nodes]
        result = run_command(cluster, nodes, "restore", "ads", backup_directory)
        query = {"type": "count", "sum": "revenue"}
        revenue = other_nodes[0].send_request("POST", "/v1/datasets/ads/query", query)[1]["rows"][0]["sum"]
        check(
            result.returncode != 0 and revenue == 5,
            f"restore exits with {result.returncode} and the revenue is {revenue}, expected a refusal and 5",
        )


enter_namespaces()
run_case(case)
