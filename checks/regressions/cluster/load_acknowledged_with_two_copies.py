"""A batch or load is acknowledged only once it is synced on three nodes, or two if none can stand in for one that is down.

Steps, on six nodes in three zones with default settings:
  1. Kill one node, and wait until it is declared down. The other node of its zone can stand in.
  2. Load one event for each of USER_COUNT users with random ids.
  3. For each user, count the running nodes whose data directory has the id.
With --control, the events are sent as a live batch.

Got: about half of the users are on two nodes only, and stay so until the repair after five minutes.
Expected: three nodes for every user, as for a live batch.

Cause: plan_writes (cluster/src/load/staging.rs) writes only to the partition's own nodes, and check_copies there and
assess_partition (cluster/src/load/commit.rs) accept get_min_copy_count() = 2. Only the log (log/holders.rs) has stand-ins.
"""

import collections
import secrets
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

NODE_COUNT, USER_COUNT = 6, 20


def read_directory(path):
    contents = []
    for file_path in Path(path).rglob("*"):
        try:
            contents.append(file_path.read_bytes())
        except OSError:
            pass
    return b"".join(contents)


def case():
    with Cluster(node_count=NODE_COUNT) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        cluster.kill_nodes(NODE_COUNT - 1)
        wait_until(
            lambda: any(node["state"] == "down" for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]),
            60,
            "a node in the state down",
        )

        user_ids = [secrets.token_urlsafe(12) + "x" for _ in range(USER_COUNT)]
        path = cluster.write_file(
            "events.csv",
            "user_id,timestamp,event_type\n"
            + "".join(f"{user_id},2026-06-01T00:00:00Z,click\n" for user_id in user_ids),
        )
        cluster.run_command("ingest" if IS_CONTROL else "load", "ads", path, check=True)

        contents = [read_directory(node["data_dir"]) for node in cluster.nodes[:-1]]
        copy_counts = collections.Counter(
            sum(user_id.encode() in content for content in contents) for user_id in user_ids
        )
        assert 0 not in copy_counts, f"some user ids are not stored as plain text: {copy_counts}"
        check(
            min(copy_counts) >= 3,
            f"users by their number of copies on the {NODE_COUNT - 1} running nodes: {dict(copy_counts)}",
        )


run_case(case)
