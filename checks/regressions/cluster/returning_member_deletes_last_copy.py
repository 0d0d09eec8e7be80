"""A member that returns after its partitions were rebuilt elsewhere deletes their last copy within seconds.

Steps: six nodes and 10,000 flushed events; nothing is written afterwards. Stop a node that is no voter for over five
minutes, until its partitions are rebuilt on the other node of its zone. Destroy the three nodes that now store them. Start
the stopped node with its intact disk, and run `cluster abandon-data` with the destroyed nodes. `--control` destroys the same
three nodes before the partitions are rebuilt.

Got: the returning node deletes all its stores although `unavailable_partitions` is not 0. They had every commit of their
partitions. `abandon-data` exits with 0 and records all commits of half of the users as lost.

Expected: 10,000 events, or a refusal that names the directories. docs/operations.md: "A partition without a replica stops all
queries [...]. One returning disk ends that", and `abandon-data` refuses "if a store that no replica can use may have more events".

Cause: `is_superseded` (crates/cluster/src/replica/directories.rs:173) is vacuously true for a range of which the node has no
replica. `remove_unused` (line 151) checks that the partitions are available only on a node that is no member, and
`find_unassigned_directories` (line 132) reports only the stores that predate a quorum override.
"""

import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

EVENT_COUNT = 10_000


def case():
    with Cluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:

        def get_nodes(index):
            status = cluster.request("GET", "/v1/cluster", index=index)[1]
            return {cluster.urls.index(node["url"]): node for node in status["nodes"]}

        wait_until(lambda: cluster.request("GET", "/v1/cluster")[1]["under_replicated_partitions"] == 0, 60, "voters")
        nodes = get_nodes(0)
        returning, *destroyed = (index for index, node in nodes.items() if not node["voter"])
        destroyed += [
            index for index, node in nodes.items() if node["voter"] and node["zone"] == nodes[returning]["zone"]
        ]
        survivor = next(index for index in nodes if index not in (returning, *destroyed))
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        rows = "user_id,timestamp,event_type\n" + "".join(f"u{n},1790000000,click\n" for n in range(EVENT_COUNT))
        status, body = cluster.request("POST", "/v1/datasets/ads/events", rows, {"Content-Type": "text/csv"})
        assert status == 200, body
        assert cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]})[0] == 200
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "log truncation")

        cluster.kill_nodes(returning)
        if not IS_CONTROL:
            time.sleep(300)
            wait_until(lambda: get_nodes(survivor)[returning]["partition_count"] == 0, 120, "the rebuild")
        cluster.kill_nodes(*destroyed)
        wait_until(lambda: all(get_nodes(survivor)[index]["state"] == "down" for index in destroyed), 60, "down nodes")
        replica_directory = Path(cluster.nodes[returning]["data_dir"]) / "replicas"
        store_paths = list(replica_directory.iterdir())
        cluster.restart_nodes(returning)
        wait_until(lambda: get_nodes(survivor)[returning]["state"] == "up", 60, "the returning node")
        time.sleep(10)
        kept_count = sum(path.exists() for path in store_paths)

        lost_urls = [cluster.urls[index] for index in destroyed]
        result = cluster.run_command(
            "cluster", "abandon-data", *lost_urls, "--accept-data-loss", "--url", cluster.urls[survivor]
        )
        if result.returncode != 0:
            check(kept_count == len(store_paths), f"the node kept {kept_count} of {len(store_paths)} stores")
            return print(f"abandon-data refused: {result.stderr}")
        time.sleep(3)
        wait_until(lambda: cluster.query("ads", {"type": "count"}, index=survivor)[0] == 200, 30, "queries to resume")
        event_count = cluster.query("ads", {"type": "count"}, index=survivor)[1]["rows"][0]["events"]
        check(
            event_count == EVENT_COUNT,
            f"the returning node kept {kept_count} of {len(store_paths)} stores before abandon-data; "
            f"the dataset has {event_count} events, expected {EVENT_COUNT}",
        )


run_case(case)
