"""`abandon-data` continues from a former replica's damaged store, exits with 0, and leaves all queries failing.

Steps: three nodes with 10,000 events. Copy the disk of node 0, grow to six nodes, and commit a batch. Destroy the three replicas
of the partitions that left node 0. That node returns with the copy, in which one byte of a run of such a partition is changed.
Run `cluster abandon-data`, and erase 100 users. With --control, no byte is changed.

Got: the command exits with 0, but queries get 503 until it is run a second time. Node 0 meanwhile gains about 20 store
directories per second, none of which it removes.
Expected: queries resume, as in b00414c, or the command refuses and names the directory (docs/operations.md, When every copy is lost).

Cause: `DeficitReporter` (crates/cluster/src/replica/deficits.rs:78) offers a released store without verifying its runs, so the
loss records it as the source. `obtain_store` (recovery.rs) then derives a new store from it after each failure, and
`remove_unused` (directories.rs) keeps those while the replica has no healthy store.
"""

import shutil
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

TIMEOUT_SECONDS = 30


def case() -> None:
    with ManualCluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:

        def wait_for_log_truncation() -> None:
            time.sleep(5)
            wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "an empty log")

        def is_balanced() -> bool:
            nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
            store_counts = [len(list(cluster.get_data_directory(index).glob("replicas/*"))) for index in range(6)]
            return [node["partition_count"] for node in nodes] == store_counts == [8] * 6

        for index in range(3):
            cluster.start_node(index)
        cluster.initialize(3)
        cluster.wait_until_healthy(range(3))
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10_000)])
        wait_for_log_truncation()
        cluster.kill_nodes(0)
        old_directory = shutil.copytree(cluster.get_data_directory(0), cluster.directory / "old")
        for index in (0, 3, 4, 5):
            cluster.start_node(index)
        cluster.wait_until_healthy(range(6))
        wait_until(is_balanced, 90, "the rebalancing")
        cluster.send_rows("ads", [("ana", 1790000000, "view")])
        wait_for_log_truncation()

        cluster.kill_nodes(0, 3, 4, 5)
        if not IS_CONTROL:
            run_path = max(old_directory.glob("replicas/*/*.run"))
            content = bytearray(run_path.read_bytes())
            content[100] ^= 0xFF
            run_path.write_bytes(content)
        shutil.rmtree(cluster.get_data_directory(0))
        shutil.move(old_directory, cluster.get_data_directory(0))
        cluster.start_node(0)
        time.sleep(10)
        result = cluster.run_command(
            "cluster", "abandon-data", *cluster.urls[3:], "--accept-data-loss", "--url", cluster.urls[1], timeout=300
        )
        if result.returncode != 0:
            assert "replicas/" in result.stderr, result.stderr
            return
        status, reply = cluster.request(
            "POST", "/v1/datasets/ads/deletions", {"user_ids": [f"u{number}" for number in range(100)]}
        )
        assert status == 200, reply
        query = {"type": "count", "min_snapshot": reply["sequence"]}
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while cluster.query("ads", query, timeout=2)[0] != 200:
            directory_count = len(list(cluster.get_data_directory(0).glob("replicas/*")))
            check(
                time.monotonic() < deadline,
                f"{TIMEOUT_SECONDS} s after abandon-data, node 0 has {directory_count} store directories, "
                f"and a query gets {cluster.query('ads', {'type': 'count'})}",
            )
            time.sleep(1)


run_case(case)
