"""Partitions move only to nodes that have the disk space."""

import os
import shutil
import subprocess
import time

import pytest

from support.harness import wait_until
from support.short_feed import send_short_feed
from support.tmpfs_cluster import TmpfsCluster

FREE_BYTES = 30 << 20


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_adding_nodes_keeps_nearly_full_nodes_in_service():
    """Adding nodes keeps nearly full nodes in service.

    Steps: six nodes on file systems of their own hold 1,000 events. Other files leave 55 MiB on each, so batches get
    429 and queries continue. Start three more nodes with empty disks, and query the old nodes for 40 s.
    """
    old_node_count = 6
    node_count = 9
    free_bytes = 55 << 20
    duration_seconds = 40
    options = ["--flush-interval", "2s", "--snapshot-retention", "2s"]
    with TmpfsCluster(node_count, disk_mebibytes=80, node_options=options, thread_count=1) as cluster:
        cluster.start_first_nodes(old_node_count)
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1_790_000_000, "click") for number in range(1_000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 60, "the truncation")
        for path in map(cluster.get_data_directory, range(old_node_count)):
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - free_bytes))
        time.sleep(3)
        assert all(cluster.query("ads", {"type": "count"}, index=index)[0] == 200 for index in range(old_node_count))

        for index in range(old_node_count, node_count):
            cluster.start_node(index)
        replies, deadline = [], time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            replies += [cluster.query("ads", {"type": "count"}, index=index) for index in range(old_node_count)]
            time.sleep(0.3)
        failures = [reply for status, reply in replies if status != 200]
        stop_count = (cluster.directory / "processes.log").read_text().count("so the node restarts")
        assert not failures, (
            f"{len(failures)} of {len(replies)} queries failed, and nodes restarted {stop_count} times: {failures[:1]}"
        )


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_new_nodes_take_partitions_from_full_group():
    """New nodes take partitions from a full group.

    Steps: six nodes, each on a tmpfs. Commit 10,000 events, and fill the disks of the three replicas of one partition
    with another file until 30 MiB are free. Offer 2,000 more events, which the other nodes can store in the log. Add
    three nodes with empty disks.
    """
    timeout_seconds = 60
    with TmpfsCluster(9, disk_mebibytes=160, thread_count=1) as cluster:
        cluster.start_first_nodes(6)
        cluster.create_dataset("ads")
        sequence = cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10000)])
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        time.sleep(1)
        for url in cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]:
            path = cluster.get_data_directory(cluster.urls.index(url.rstrip("/")))
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        sequence = max(sequence, send_short_feed(cluster))
        time.sleep(2)
        for index in range(6, 9):
            cluster.start_node(index)

        for _ in range(timeout_seconds):
            time.sleep(1)
            statuses = (cluster.request("GET", "/v1/cluster", index=index) for index in range(9))
            status = next((body for code, body in statuses if code == 200), None)
            if status is None:
                continue
            new_nodes = [node for node in status["nodes"] if node["url"].rstrip("/") in cluster.urls[6:]]
            partition_counts = [node["partition_count"] for node in new_nodes]
            if any(partition_counts) and status["snapshot"] >= sequence:
                return
            message = (
                f"the new nodes have {partition_counts} partitions; commit {sequence} is acknowledged, "
                f"the snapshot is {status['snapshot']} and the lag {status['lag_seconds']:.0f} s"
            )
        pytest.fail(message)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_move_waits_for_disk_space_on_its_target():
    """A move waits for disk space on its target.

    Steps, on six nodes: other files leave 30 MiB on the replicas of one partition. Request the removal of the other
    three nodes, and query for 25 seconds. Copies to such nodes were also seen without a removal.
    """
    observation_seconds = 25
    with TmpfsCluster(6, disk_mebibytes=120, node_options=["--flush-interval", "2s"], thread_count=1) as cluster:
        cluster.start_first_nodes(6)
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
        for index in other_indexes:
            cluster.request("POST", "/v1/cluster/remove-node", {"node": cluster.addresses[index]}, timeout=0.3)
        deadline = time.monotonic() + observation_seconds
        while time.monotonic() < deadline:
            status, reply = cluster.query("ads", {"type": "count"}, index=other_indexes[0])
            readiness = [cluster.request("GET", "/v1/ready", index=index)[1] for index in replicas]
            assert status == 200, f"a count got {status} {reply}; the replicas report {readiness}"
            time.sleep(1)
        print(readiness)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_adding_nodes_keeps_full_group_in_service():
    """Adding nodes keeps a full group in service.

    Steps: six nodes, each on a tmpfs. Commit and delete events, and wait until the log is truncated. Leave 12 MiB free
    on the three replicas of one partition, and add three nodes.
    """
    free_bytes = 12 << 20
    query_count = 15
    with TmpfsCluster(9, disk_mebibytes=160, node_options=["--flush-interval", "3s"], thread_count=1) as cluster:
        cluster.start_first_nodes(6)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"u{number}", 1790000000, "click") for number in range(10000)])
        reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"before": "2027-01-01T00:00:00Z"})[1]
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 60, "an empty log")
        for url in cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]:
            path = cluster.get_data_directory(cluster.urls.index(url.rstrip("/")))
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - free_bytes))
        time.sleep(5)
        for index in range(6, 9):
            cluster.start_node(index)
        for _ in range(query_count):
            time.sleep(1)
            status, reply = cluster.query("ads", {"type": "count"})
            assert status == 200, f"the query got {status}: {reply}"
        nodes = cluster.request("GET", "/v1/cluster")[1]["nodes"]
        print([(node["state"], node["partition_count"]) for node in nodes])
        assert all(node["state"] == "up" for node in nodes), "a node is out of service"


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_repair_chooses_another_target_if_one_lacks_disk_space():
    """Repair chooses another target if one lacks disk space.

    Steps: five nodes, three of them in one zone. Load 50,000 small users and a bot, whose partition takes 40 MiB. Of
    the two nodes of that zone that lack the bot, leave 70 MiB free on the one that joined last; the other has 300 MiB.
    Kill the zone's replica of the bot and run `cluster remove-node`.
    """
    node_indexes = [0, 1, 2, 3, 6]
    zone_indexes = [0, 3, 6]
    free_bytes = 70 << 20
    timeout_seconds = 45
    options = ["--flush-interval", "2s", "--snapshot-retention", "2s"]
    with TmpfsCluster(7, disk_mebibytes=300, node_options=options, thread_count=1) as cluster:
        for index in node_indexes:
            cluster.start_node(index)
        cluster.initialize(len(node_indexes))
        cluster.wait_until_healthy(node_indexes)
        rows = [f"bot,1790000000,click,{os.urandom(20_000).hex()}\n" for _ in range(2_000)]
        rows += [f"u{number},1790000000,click,\n" for number in range(50_000)]
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,url\n" + "".join(rows))
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr

        def list_nodes_with_bot():
            return [index for index in zone_indexes if shutil.disk_usage(cluster.mount_points[index]).used > 20 << 20]

        time.sleep(5)
        wait_until(lambda: len(list_nodes_with_bot()) == 1, 60, "the staged rows to be deleted")
        [dead_index] = list_nodes_with_bot()
        join_order = [cluster.urls.index(node["url"]) for node in cluster.request("GET", "/v1/cluster")[1]["nodes"]]
        candidates = [index for index in join_order if index in zone_indexes and index != dead_index]
        disk = cluster.mount_points[candidates[1]]
        (disk / "other-file").write_bytes(bytes(shutil.disk_usage(disk).free - free_bytes))
        time.sleep(3)

        cluster.kill_nodes(dead_index)
        try:
            result = cluster.run_command("cluster", "remove-node", cluster.urls[dead_index], timeout=timeout_seconds)
        except subprocess.TimeoutExpired:
            status = cluster.request("GET", "/v1/cluster", index=1)[1]
            partitions = cluster.request("GET", "/v1/cluster/partitions", index=1)[1]["partitions"]
            free_mebibytes = [shutil.disk_usage(cluster.mount_points[index]).free >> 20 for index in candidates]
            pytest.fail(
                f"after {timeout_seconds} s, {status['under_replicated_partitions']} partitions are under-replicated and "
                f"{sum(bool(partition['incoming']) for partition in partitions)} are moving; the other nodes of the "
                f"zone have {free_mebibytes} MiB free"
            )
        assert result.returncode == 0, result.stderr
