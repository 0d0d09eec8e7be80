"""`override-quorum` brings back a user whose erasure only the lost voters knew.

Steps: three nodes and the events of two users. Kill one node, erase a user, and destroy the other two. Start the first and run
`cluster override-quorum` and `abandon-data`. With --control, the node is killed once `purge-status` is complete.

Got: the erased user is in the answers again. Expected: one user.
"""

from harness import IS_CONTROL, Cluster, check, run_case, wait_until


def case():
    with Cluster(3, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"], thread_count=1) as cluster:
        path = cluster.write_file("a.csv", "user_id,timestamp,event_type\nana,2026-11-01,view\nben,2026-11-01,view\n")
        assert cluster.run_command("load", "ads", path).returncode == 0
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        survivor, *lost_indexes = (
            cluster.urls.index(node["url"]) for node in sorted(nodes, key=lambda node: node["leader"])
        )
        wait_until(
            lambda: cluster.query("ads", {"type": "count", "min_snapshot": 1}, index=survivor)[0] == 200, 30, "the load"
        )
        if not IS_CONTROL:
            cluster.kill_nodes(survivor)
        result = cluster.run_command("erase", "ads", "ana", "--yes", "--url", cluster.urls[lost_indexes[0]])
        assert result.returncode == 0, result.stderr
        if IS_CONTROL:
            assert cluster.run_command("purge-status", 2, "--wait").returncode == 0
            cluster.kill_nodes(survivor)
        cluster.kill_nodes(*lost_indexes)
        cluster.restart_nodes(survivor)
        arguments = ["cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[survivor]]
        wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 30, "the override")
        arguments[1:2] = ["abandon-data", *(cluster.urls[index] for index in lost_indexes)]
        wait_until(lambda: cluster.run_command(*arguments).returncode == 0, 30, "the removal of the lost nodes")
        query = {"type": "count", "min_snapshot": 2}
        wait_until(lambda: cluster.query("ads", query, index=survivor)[0] == 200, 30, "an answer")
        user_count = cluster.query("ads", query, index=survivor)[1]["rows"][0]["users"]
        check(user_count == 1, f"expected 1 user after the erasure, got {user_count}")


run_case(case)
