"""With one zone down, `remove-node` of a healthy node waits for that zone, on an idle cluster too.

Promises: nodes may leave while a zone is lost. No page states a time bound, or that a removal waits for other nodes.
Steps: six nodes in three zones, with 1,000 events. Kill both nodes of one zone, and remove a healthy node of another.
Got: after 90 s no move is in progress, but the command has not returned.
Expected: it returns, as it does within seconds with no node down (`--control`), or it fails and names the nodes that block it.
Cause: `release_surplus_replicas` (crates/catalog/src/leader/placement/moves.rs) needs a report from every member of the group.
    The dead member stays in the group for `repair_delay`, five minutes. CPU starvation plays no part.
"""

import subprocess

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

REMOVAL_TIMEOUT = 90


def count_down_nodes(cluster):
    status, response = cluster.request("GET", "/v1/cluster", index=1)
    return sum(node["state"] == "down" for node in response["nodes"]) if status == 200 else 0


def case():
    with Cluster(6, node_options=["--memory-limit", "400MB"], thread_count=1) as cluster:
        rows = "".join(f"{user},2026-01-01T00:00:00Z,click\n" for user in range(1000))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        cluster.run_command("load", "ads", path).check_returncode()
        if not IS_CONTROL:
            cluster.kill_nodes(
                *(index for index, node in enumerate(cluster.nodes) if node["zone"] == cluster.nodes[0]["zone"])
            )
            wait_until(lambda: count_down_nodes(cluster) == 2, 60, "two nodes with the state down")
        try:
            removal = cluster.run_command(
                "cluster",
                "remove-node",
                cluster.urls[5],
                timeout=REMOVAL_TIMEOUT,
                environment={"USERSEQ_URL": cluster.urls[1]},
            )
            print(f"remove-node exited with {removal.returncode}: {removal.stderr.strip()}")
        except subprocess.TimeoutExpired:
            partitions = cluster.request("GET", "/v1/cluster/partitions", index=1)[1]["partitions"]
            move_count = sum(len(partition["incoming"]) for partition in partitions)
            check(False, f"remove-node did not return within {REMOVAL_TIMEOUT} s, with {move_count} moves in progress")


run_case(case)
