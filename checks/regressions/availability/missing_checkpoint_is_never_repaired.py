"""A voter that has lost `catalog/raft/checkpoint` restarts itself forever and never rejoins.

Steps: three nodes. Erase a user, which makes the voters write a checkpoint and truncate their Raft logs. Kill one node,
delete its `catalog/raft/checkpoint`, as a file system check does with a damaged inode, and start it. `--control`
truncates the file to zero bytes instead, which is repaired within two seconds, like a missing Raft log or run file.

Got: the node stays `down`, and all 16 partitions under-replicated. Its log repeats "the Raft voter stopped: ... state
machine is behind the purged logs" and "the disk accepts writes again, so the node restarts".

Expected: it discards its Raft log and gets a new one from the leader. docs/guarantees.md exempts only `catalog/identity`.

Cause: `Content::read` (crates/catalog/src/raft/checkpoint_file.rs:58) takes a missing file for "no checkpoint yet", and
`launch` (crates/catalog/src/raft/lifecycle.rs) does not compare that with the log's purged prefix. The error then arises
in the background task `run_voter`, and not in `start`, which alone discards a corrupt log.
"""

import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until


def case():
    with Cluster(3, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"]) as cluster:
        path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type\na,1790000000,click\nb,1790000000,click\n"
        )
        assert cluster.run_command("load", "ads", path).returncode == 0
        assert cluster.run_command("erase", "ads", "a", "--yes").returncode == 0
        assert cluster.run_command("purge-status", "2", "--wait").returncode == 0
        checkpoint_path = Path(cluster.nodes[1]["data_dir"]) / "catalog" / "raft" / "checkpoint"
        wait_until(checkpoint_path.exists, 30, "a checkpoint")
        cluster.kill_nodes(1)
        if IS_CONTROL:
            checkpoint_path.write_bytes(b"")
        else:
            checkpoint_path.unlink()
        cluster.restart_nodes(1)
        time.sleep(5)
        deadline = time.monotonic() + 40
        while (readiness := cluster.request("GET", "/v1/ready", index=1))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        check(readiness[0] == 200, f"45 s after its start the node is not ready: {readiness}")


run_case(case)
