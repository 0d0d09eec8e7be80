"""Adding nodes to a cluster with a nearly full replica group takes that group out of service, so every query fails.

Needs permission to mount a tmpfs.

Steps: six nodes, each on a tmpfs. Commit and delete events, and wait until the log is truncated. Leave 12 MiB free on the three
replicas of one partition, and add three nodes. With --control, no disk is filled.

Got: the three full nodes are `down`, and queries get `partition_unavailable`.

Expected: "queries continue", and the remedy is to "add nodes" (docs/operations.md, Failures).

Cause: the new balance also moves partitions to the full nodes. The leader compared their size with the free space
(crates/catalog/src/leader/placement/moves.rs), but a target also needs its reserve, and goes out of service without it.
"""

import shutil
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case, wait_until

FREE_BYTES, QUERY_COUNT = 12 << 20, 15


def case():
    with TmpfsCluster(9, disk_mebibytes=160, node_options=["--flush-interval", "3s"], thread_count=1) as cluster:
        for index in range(6):
            cluster.start_node(index)
        cluster.initialize(6)
        cluster.wait_until_healthy(range(6))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10000)])
        reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"before": "2027-01-01T00:00:00Z"})[1]
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 60, "an empty log")
        if not IS_CONTROL:
            for url in cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]:
                path = cluster.get_data_directory(cluster.urls.index(url.rstrip("/")))
                (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        time.sleep(5)
        for index in range(6, 9):
            cluster.start_node(index)
        for _ in range(QUERY_COUNT):
            time.sleep(1)
            status, reply = cluster.query("ads", {"type": "count"})
            check(status == 200, f"the query got {status}: {reply}")
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        print([(node["state"], node["partition_count"]) for node in nodes])
        check(all(node["state"] == "up" for node in nodes), "a node is out of service")


run_case(case)
