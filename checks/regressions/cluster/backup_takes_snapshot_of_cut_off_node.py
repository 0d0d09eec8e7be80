"""A backup silently has the old snapshot of a cut-off node, with a user who was erased before it began.

Steps: three nodes in private namespaces (requires root and nftables). Cut one follower off from its peers; clients
still reach it. Erase alice through the others. Start `backup` with all three URLs, that node's first, and end the cut 6
s later. Restore the backup. `--control` lists that node last.

Got: `backup` exits with 0 and no warning, and its snapshot precedes the erasure. The restored dataset has alice. Events
that were acknowledged during the cut are missing alike. Neither the output nor the manifest has a watermark to show it.

Expected: the erasure is in the backup, or the backup fails. docs/backup.md: the snapshot is "the newest", and "users
who were erased before the backup stay erased". docs/deletion.md asks to repeat only "the erasures that followed the
backup".

Cause: `find_exported_snapshot` (crates/cluster/src/export.rs:254) takes this node's `published.sequence` for a pin
without a linearizable read. `erase --dry-run` has the same gap: it prints that node's old count without its lag.
"""

import json
import subprocess
import tempfile
import threading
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
        sequence = run_checked_command(cluster, other_nodes, "erase", "ads", "alice", "--yes")["sequence"]
        nodes = [*other_nodes, cut_node] if IS_CONTROL else [cut_node, *other_nodes]
        reconnection = threading.Timer(6, cluster.set_rules, [[]])
        reconnection.start()
        result = run_command(cluster, nodes, "backup", "ads", backup_directory)
        reconnection.join()
        if result.returncode != 0:
            assert not IS_CONTROL, result.stderr
            return
        commit = run_checked_command(cluster, other_nodes, "restore", "restored", backup_directory)
        snapshot = json.loads(result.stdout)["snapshot"]
        check(
            snapshot >= sequence and commit["event_count"] == 1,
            f"the backup began after the erasure {sequence}, but has snapshot {snapshot} and "
            f"{commit['event_count']} events, expected 1",
        )


enter_namespaces()
run_case(case)
