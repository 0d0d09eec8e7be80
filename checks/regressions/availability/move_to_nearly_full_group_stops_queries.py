"""Partitions are moved to nodes that have less free space than a copy needs. They go out of service, and every query fails.

Needs permission to mount a tmpfs.

Steps, on six nodes: other files leave 30 MiB on the replicas of one partition. Request the removal of the other three nodes, and
query for 25 seconds. With --control, no node is removed. Copies to such nodes were also seen without a removal.

Got: all three nearly full nodes go out of service with "cannot be copied", so their own partitions are unavailable.
Expected: the moves wait for room. docs/operations.md: "if most replicas of a partition are full ... queries continue".

Cause: the planner requires only a multiple of the partition's size (crates/catalog/src/leader/placement/moves.rs), whereas
`download_store` requires 64 MiB more, and otherwise takes the node out of service.
"""

import shutil
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case

FREE_BYTES, OBSERVATION_SECONDS = 30 << 20, 25


def case():
    with TmpfsCluster(6, disk_mebibytes=120, node_options=["--flush-interval", "2s"], thread_count=1) as cluster:
        for index in range(6):
            cluster.start_node(index)
        cluster.initialize(6)
        cluster.wait_until_healthy(range(6))
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(1000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        # Lets the log floor pass the batch, so that a move must copy the stores.
        time.sleep(10)
        urls = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]
        replicas = [cluster.urls.index(url.rstrip("/")) for url in urls]
        other_indexes = sorted(set(range(6)) - set(replicas))
        for path in map(cluster.get_data_directory, replicas):
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        time.sleep(3)
        for index in [] if IS_CONTROL else other_indexes:
            cluster.request("POST", "/v1/cluster/remove-node", {"node": cluster.addresses[index]}, timeout=0.3)
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            status, reply = cluster.query("ads", {"type": "count"}, index=other_indexes[0])
            readiness = [cluster.request("GET", "/v1/ready", index=index)[1] for index in replicas]
            check(status == 200, f"a count got {status} {reply}; the replicas report {readiness}")
            time.sleep(1)
        print(readiness)


run_case(case)
