"""`abandon-data` never succeeds, because each directory that it tells the operator to remove is copied back.

Steps: three nodes with 10,000 events. Copy the disk of node 0, grow to six nodes, and erase a user. The three replicas of the
partitions that left node 0 lose their `replicas` directories, and node 0 returns with the copy, so it is a former replica that
lacks the erasure. Run `cluster abandon-data`. After each refusal, stop the node that it names, remove all of its stores, start it
and repeat the command. With --control, node 0 keeps its current disk.

Got: every refusal names the same node, with a new directory. All queries fail meanwhile. b00414c succeeds at once.
Expected: success after at most one round for each of the four nodes. docs/operations.md: "To give that store up too, stop its
node, remove the directory, start the node and repeat the command."

Cause: `recover` (crates/cluster/src/replica/recovery.rs:108) now collects released stores whenever all replicas are up, even one
that has an obstacle. `collect_unassigned_stores` (recovery/unassigned.rs:80) also releases each download, so the copies supply each
other. The refusal names only a replica's copy, and never the former replica.
"""

import re
import shutil
import time

from manual_cluster import ManualCluster

from harness import IS_CONTROL, check, run_case, wait_until

ROUND_COUNT, RESTART_SECONDS = 6, 10


def case() -> None:
    with ManualCluster(6, node_options=["--flush-interval", "1s"], thread_count=1) as cluster:

        def wait_for_log_truncation() -> None:
            time.sleep(5)
            wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 30, "an empty log")

        def is_balanced() -> bool:
            nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
            store_counts = [len(list(cluster.get_data_directory(index).glob("replicas/*"))) for index in range(6)]
            return [node["partition_count"] for node in nodes] == store_counts == [8] * 6

        def remove_stores(*indexes: int) -> None:
            cluster.kill_nodes(*indexes)
            for index in indexes:
                shutil.rmtree(cluster.get_data_directory(index) / "replicas")
                cluster.start_node(index)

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
        assert cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": ["u7"]})[0] == 200
        wait_for_log_truncation()

        remove_stores(3, 4, 5)
        if not IS_CONTROL:
            cluster.kill_nodes(0)
            shutil.rmtree(cluster.get_data_directory(0))
            shutil.move(old_directory, cluster.get_data_directory(0))
            cluster.start_node(0)
        named_indexes = []
        for _ in range(ROUND_COUNT):
            time.sleep(RESTART_SECONDS)
            result = cluster.run_command("cluster", "abandon-data", "--accept-data-loss", "--url", cluster.urls[1])
            if result.returncode == 0:
                return
            match = re.search(r"replicas/\S+ on (\S+)", result.stderr)
            assert match, result.stderr
            named_indexes.append(cluster.addresses.index(match[1]))
            remove_stores(named_indexes[-1])
        check(False, f"the stores of the nodes {named_indexes} were removed in turn; the last error: {result.stderr}")


run_case(case)
