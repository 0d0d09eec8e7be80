"""A dead node's partition is never rebuilt if its chosen target lacks room, although another node of that zone has room.

Steps: five nodes, three of them in one zone. Load 50,000 small users and a bot, whose partition takes 40 MiB. Of the two nodes of
that zone that lack the bot, leave 70 MiB free on the one that joined last; the other has 300 MiB. Kill the zone's replica of the bot
and run `cluster remove-node`. With --control, the other node is the one with 70 MiB.

Got: the command does not return and gives no reason. The partition stays at two copies, and no move is in progress.
Expected: the removal completes. docs/operations.md: "Its partitions are rebuilt on other nodes that have room".

Cause: `balance` and `node_loads` (crates/catalog/src/leader/placement) assign partitions by event count alone. Only
`Throttle::admits` (moves.rs:143) reads `available_bytes`, and its refusal does not change the assignment.
Needs: permission to mount a tmpfs.
"""

import os
import shutil
import subprocess
import time

from tmpfs_cluster import TmpfsCluster

from harness import IS_CONTROL, BugFound, run_case, wait_until

NODE_INDEXES, ZONE_INDEXES = [0, 1, 2, 3, 6], [0, 3, 6]
FREE_BYTES = 70 << 20
TIMEOUT_SECONDS = 45


def case():
    options = ["--flush-interval", "2s", "--snapshot-retention", "2s"]
    with TmpfsCluster(7, disk_mebibytes=300, node_options=options, thread_count=1) as cluster:
        for index in NODE_INDEXES:
            cluster.start_node(index)
        cluster.initialize(len(NODE_INDEXES))
        cluster.wait_until_healthy(NODE_INDEXES)
        rows = [f"bot,1790000000,click,{os.urandom(20_000).hex()}\n" for _ in range(2_000)]
        rows += [f"u{number},1790000000,click,\n" for number in range(50_000)]
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,url\n" + "".join(rows))
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr

        def list_nodes_with_bot():
            return [index for index in ZONE_INDEXES if shutil.disk_usage(cluster.mount_points[index]).used > 20 << 20]

        time.sleep(5)
        wait_until(lambda: len(list_nodes_with_bot()) == 1, 60, "the staged rows to be deleted")
        [dead_index] = list_nodes_with_bot()
        join_order = [cluster.urls.index(node["url"]) for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]]
        candidates = [index for index in join_order if index in ZONE_INDEXES and index != dead_index]
        disk = cluster.mount_points[candidates[0 if IS_CONTROL else 1]]
        (disk / "other-file").write_bytes(bytes(shutil.disk_usage(disk).free - FREE_BYTES))
        time.sleep(3)

        cluster.kill_nodes(dead_index)
        try:
            result = cluster.run_command("cluster", "remove-node", cluster.urls[dead_index], timeout=TIMEOUT_SECONDS)
        except subprocess.TimeoutExpired:
            status = cluster.request("GET", "/v1/cluster", index=1)[1]
            partitions = cluster.request("GET", "/v1/cluster/partitions", index=1)[1]["partitions"]
            free_mebibytes = [shutil.disk_usage(cluster.mount_points[index]).free >> 20 for index in candidates]
            raise BugFound(
                f"after {TIMEOUT_SECONDS} s, {status['under_replicated_partitions']} partitions are under-replicated and "
                f"{sum(bool(partition['incoming']) for partition in partitions)} are moving; the other nodes of the "
                f"zone have {free_mebibytes} MiB free"
            ) from None
        assert result.returncode == 0, result.stderr


run_case(case)
