"""Restarts in a cluster of six nodes on tmpfs, while one of two nearly full replicas of a partition is down."""

import os
import shutil
import time

from support.harness import wait_until
from support.tmpfs_cluster import TmpfsCluster

FREE_BYTES = 30 << 20
BATCH_COUNT = 250
TIMEOUT_SECONDS = 60


def check_restart_beside_full_replica(restarts_all_nodes: bool) -> None:
    """Restart the entry node or, if `restarts_all_nodes`, every live node. Then offer batches and a deletion."""
    with TmpfsCluster(6, disk_mebibytes=400, node_options=["--flush-interval", "5s"], thread_count=1) as cluster:
        cluster.start_first_nodes(6)
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
        urls = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]
        replicas = [cluster.urls.index(url.rstrip("/")) for url in urls]
        entry_index = min(set(range(6)) - set(replicas))

        def send_request(*arguments):
            return cluster.request(*arguments, index=entry_index)

        def send_batch(row_count):
            rows = "".join(f"u{number},1790000000,click,{os.urandom(500).hex()}\n" for number in range(row_count))
            body = "user_id,timestamp,event_type,url\n" + rows
            return send_request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0]

        def list_states():
            return [node["state"] for node in send_request("GET", "/v1/cluster")[1]["nodes"]]

        def has_down_voter():
            nodes = send_request("GET", "/v1/cluster")[1]["nodes"]
            return any(node["voter"] and node["state"] == "down" for node in nodes)

        for path in map(cluster.get_data_directory, replicas[:2]):
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        time.sleep(5)
        wait_until(lambda: send_batch(1) == 429, 30, "a refused batch")
        cluster.kill_nodes(replicas[0])
        wait_until(lambda: "down" in list_states(), 60, "a node that is down")
        if restarts_all_nodes:
            # Voters that restart together wait for a dead one (docs/guarantees.md).
            wait_until(lambda: not has_down_voter(), 60, "the replacement of the dead voter")
        indexes = set(range(6)) - {replicas[0]} if restarts_all_nodes else {entry_index}
        cluster.kill_nodes(*indexes)
        for index in indexes:
            cluster.start_node(index)
        wait_until(lambda: send_request("GET", "/v1/ready")[0] == 200, 60, "the entry node")
        time.sleep(10)
        accepted_count = sum(send_batch(1000) == 200 for _ in range(BATCH_COUNT))
        assert accepted_count == 0, f"{accepted_count} batches were accepted"
        cluster.start_node(replicas[0])
        time.sleep(20)
        cutoff = {"before": "2027-01-01T00:00:00Z"}
        status, reply = send_request("POST", "/v1/datasets/ads/deletions", cutoff)
        assert status == 200, reply
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (snapshot := send_request("GET", "/v1/cluster/snapshot")[1])["snapshot"] < reply["sequence"]:
            description = f"the deletion {reply} is not visible"
            assert time.monotonic() < deadline, f"{description}: {snapshot}, nodes {list_states()}"
            time.sleep(1)
