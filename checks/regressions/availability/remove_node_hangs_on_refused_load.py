"""`remove-node` waits for an hour without a message if a load's commit was refused.

Steps: four nodes. Begin a load, add a part with two conflicting rows, and run `load-commit`, which fails with 409 and leaves
the load uncommitted. Run `cluster remove-node`. `--control` omits `load-commit`.

Got: the node has moved all its partitions within seconds, but the command neither returns nor prints anything until the load
expires. With `--control` it fails after 10 s and names the load.

Expected: the command returns, or fails and names the load. docs/operations.md, Shrinking: "If only an open load still holds
the node, the command fails and names it".

Cause: the refused commit leaves the load `Sealed`. crates/catalog/src/leader/retirement.rs:31 keeps the node for every load
that is not garbage, but crates/cluster/src/node.rs:145 reports only those with `LoadStatus::Open`.
"""

import subprocess

from harness import IS_CONTROL, Cluster, check, run_case

CONTENT = "user_id,timestamp,event_type,event_id,amount\na,1790000000,purchase,1,1\na,1790000000,purchase,1,2\n"


def case():
    with Cluster(4, thread_count=1) as cluster:
        path = cluster.write_file("events.csv", CONTENT)
        assert cluster.run_command("load-begin", "ads", path, "--idempotency-key", "night").returncode == 0
        assert cluster.run_command("load-add", "ads", "--load", "night", "--part", "0", path).returncode == 0
        if not IS_CONTROL:
            assert cluster.run_command("load-commit", "ads", "--load", "night", "--parts", "1").returncode == 1
        try:
            result = cluster.run_command("cluster", "remove-node", cluster.urls[3], timeout=75)
        except subprocess.TimeoutExpired:
            nodes = [
                (node["state"], node["partition_count"]) for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]
            ]
            check(False, f"remove-node did not return within 75 s; (state, partition_count) of the nodes: {nodes}")
        check(result.returncode == 0 or "load" in result.stderr, f"remove-node failed with {result.stderr}")


run_case(case)
