"""Every `backup` and `export` fails while the first node in `--url` is cut off from the others.

Steps: three nodes in private namespaces (requires root and nftables). Cut one follower off from its peers; clients
still reach it. Once it is declared down, run `backup` with all three URLs, that node's first. `--control` lists it
last.

Got: exit 1 after 18 s: "cannot be finished; start another in an empty location: pin N has expired, precedes an old
erasure, or its nodes have restarted". None of these happened, and another location fails alike. So does `export`.
Loads, erasures and restores fail over.

Expected: a backup. docs/backup.md: "Writes, schema changes, compaction and node failures continue meanwhile."

Cause: `create_pin` and `send_pin` (crates/cluster/src/pins.rs:84-117) need no quorum, and succeed if any one node takes
the pin, so the node pins only itself. The client's next request needs a quorum and fails over. The healthy nodes have
no pin, and answer its renewal with 410, which is final.
"""

import json
import subprocess
import tempfile
import time
from pathlib import Path

from history_cluster import NamespaceCluster, enter_namespaces

from harness import IS_CONTROL, check, run_case, wait_until

CONTENT = "user_id,timestamp,event_type\nalice,2026-11-01T10:00:00Z,click\nbob,2026-11-01T10:00:00Z,click\n"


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
        run_checked_command(cluster, cluster.nodes, "load", "ads", events_path)
        cut_node, other_nodes = cut_off_follower(cluster)
        nodes = [*other_nodes, cut_node] if IS_CONTROL else [cut_node, *other_nodes]
        result = run_command(cluster, nodes, "backup", "ads", backup_directory)
        check(result.returncode == 0, f"the backup fails with two of three nodes healthy: {result.stderr.strip()}")


enter_namespaces()
run_case(case)
