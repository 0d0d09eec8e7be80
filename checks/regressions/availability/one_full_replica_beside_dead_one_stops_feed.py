"""One nearly full disk and one dead node stop every live batch of the cluster, although both other replicas could apply them.

Needs permission to mount a tmpfs.

Steps: six nodes, each on a tmpfs. Leave 50 MiB free on one replica of a partition, and kill a second one. Offer small batches to a
node of the other replica group for 20 s. With --control, no node is killed.

Got: 429 for every batch, until the dead node returns or is replaced, which takes at least five minutes.
Expected: they are committed and visible, as in f95b12a. docs/operations.md refuses them only "if most replicas of a partition are
full", and a replica applies the log down to 32 MiB.

Cause: `find_full_partition` (crates/cluster/src/space/full_partitions.rs) counts a dead replica like a full one.
"""

import shutil
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, check, run_case, wait_until

NODE_COUNT, FREE_BYTES, FEED_SECONDS = 6, 50 << 20, 20


def case():
    with TmpfsCluster(NODE_COUNT, disk_mebibytes=160, thread_count=1) as cluster:
        for index in range(NODE_COUNT):
            cluster.start_node(index)
        cluster.initialize(NODE_COUNT)
        cluster.wait_until_healthy(range(NODE_COUNT))
        cluster.create_dataset("ads")
        urls = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]
        replicas = [cluster.urls.index(url.rstrip("/")) for url in urls]
        entry_index = min(set(range(NODE_COUNT)) - set(replicas))
        path = cluster.get_data_directory(replicas[0])
        (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))

        def has_down_node():
            nodes = cluster.request("GET", "/v1/cluster", index=entry_index)[1].get("nodes", [])
            return any(node["state"] == "down" for node in nodes)

        if not IS_CONTROL:
            cluster.kill_nodes(replicas[1])
            wait_until(has_down_node, 60, "a node that is down")
        time.sleep(3)
        body, deadline = "user_id,timestamp,event_type\nana,1790000000,click\n", time.monotonic() + FEED_SECONDS
        arguments = ("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        while (reply := cluster.request(*arguments, index=entry_index))[0] != 200:
            check(time.monotonic() < deadline, f"no batch was committed in {FEED_SECONDS} s: {reply}")
            time.sleep(0.5)
        query = {"type": "count", "min_snapshot": reply[1]["sequence"]}
        check(cluster.query("ads", query, index=entry_index)[0] == 200, "the batch is not visible")


run_case(case)
