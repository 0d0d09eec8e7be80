"""`load --dry-run` must work without a quorum, since it writes nothing.

Steps: kill two of three nodes, and check a file against the dataset. With --control, no node is killed.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(3) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"price": "integer"}})[0] == 200
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,price\nana,2026-11-01,click,1\n")
        if not IS_CONTROL:
            cluster.kill_nodes(1, 2)
        result = cluster.run_command("load", "ads", path, "--dry-run")
        check(result.returncode == 0, f"the dry run failed: {result.stderr}")


run_case(case)
