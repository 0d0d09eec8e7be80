"""Nearly full disks refuse writes, but stop neither queries nor deletions."""

import os
import random
import re
import shutil
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.full_group import check_deletion_on_full_group
from support.full_replica_restart import check_restart_beside_full_replica
from support.harness import Cluster, wait_until
from support.tmpfs_cluster import TmpfsCluster

FREE_BYTES = 24 << 20
ROWS = "".join(f"u{number},1790000001,view,{os.urandom(500).hex()}\n" for number in range(8000))


def send_batch(cluster):
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
    body = "user_id,timestamp,event_type,url\n" + ROWS
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    if status not in (200, 429):
        pytest.fail(f"expected 200 or 429, got {status} {reply}")
    print(f"the batch got {status}")


@pytest.mark.slow
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="If other files fill the disks of one replica group at once, a batch of that moment that does not fit "
    "blocks a later deletion",
)
def test_batch_without_disk_space_does_not_block_deletion():
    """A batch without disk space does not block a deletion."""
    # The batch races with the replicas' next report of their free space.
    for _ in range(10):
        check_deletion_on_full_group(free_bytes=3 << 20, send_batches=send_batch)


@pytest.mark.usefixtures("private_namespaces")
def test_nearly_full_replica_group_applies_deletion():
    """A nearly full replica group applies a deletion.

    Steps: six nodes, each on a tmpfs. Commit 10,000 events, and fill the disks of the three replicas of one partition
    with another file until 30 MiB are free. Offer 2,000 more events, which the other nodes can store in the log. Delete
    all events.
    """
    check_deletion_on_full_group(free_bytes=30 << 20)


@pytest.mark.slow
@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="If other files fill the disks of one replica group at once, a batch of that moment blocks a later deletion",
)
def test_suddenly_full_replica_group_applies_deletion():
    """A suddenly full replica group applies a deletion."""
    # The batch races with the replicas' next report of their free space.
    for _ in range(10):
        check_deletion_on_full_group(free_bytes=14 << 20)


@pytest.mark.usefixtures("private_namespaces")
def test_cluster_restarts_beside_voter_with_full_disk():
    """A cluster restarts beside a voter with a full disk.

    Steps, on three nodes: commit a batch, and kill every node. Other files fill the disk of node 2. Start every node,
    and send a batch for 30 seconds. If it is refused, override the quorum, as the error advises, and send it again.
    """

    def send_batch(cluster, timeout):
        """Return the first successful (status, reply), or the last one within `timeout` seconds."""
        body, deadline = "user_id,timestamp,event_type\nana,1790000000,click\n", time.monotonic() + timeout
        while True:
            response = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
            if response[0] == 200 or time.monotonic() > deadline:
                return response
            time.sleep(0.5)

    with TmpfsCluster(3, disk_mebibytes=120, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        assert send_batch(cluster, 30)[0] == 200
        time.sleep(1)
        cluster.kill_nodes(0, 1, 2)
        path = cluster.get_data_directory(2)
        (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free))
        for index in range(3):
            cluster.start_node(index)
        if (response := send_batch(cluster, 30))[0] != 200:
            override = cluster.request("POST", "/v1/cluster/override-quorum", {}, timeout=60)
            pytest.fail(f"a batch got {response}; the override got {override}; then {send_batch(cluster, 20)}")


@pytest.mark.usefixtures("private_namespaces")
def test_cluster_restarts_beside_voter_with_read_only_disk():
    """A cluster restarts beside a voter with a read-only disk.

    Steps, on three nodes: commit a batch, and kill every node. Remount the disk of node 2 read-only. Start every node,
    and send a batch for 30 seconds.
    """
    with TmpfsCluster(3, disk_mebibytes=120, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click")])
        cluster.kill_nodes(0, 1, 2)
        subprocess.run(["mount", "-o", "remount,ro", cluster.get_data_directory(2)], check=True)
        for index in range(3):
            cluster.start_node(index)
        try:
            cluster.send_rows("ads", [("ben", 1790000000, "click")])
        except TimeoutError as error:
            pytest.fail(f"{error}; /v1/ready returns {cluster.request('GET', '/v1/ready')}")


class SmallDiskCluster(Cluster):
    def start(self):
        self.mount_points = []
        for index in range(self.node_count):
            path = self.directory / "cluster" / f"node-{index}"
            path.mkdir(parents=True)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", path], check=True)
            self.mount_points.append(path)
        super().start()

    def stop(self):
        super().stop()
        for path in self.mount_points:
            subprocess.run(["umount", path], check=True)


@pytest.mark.usefixtures("private_namespaces")
def test_nearly_full_nodes_answer_queries_after_restart():
    """Nearly full nodes answer queries after a restart.

    Steps: three nodes, each on a tmpfs of 160 MiB. Send one live batch of 1,000 events, and fill each disk with another
    file until 24 MiB are free. Queries continue. Restart all nodes before their next flush. Query, and run `erase
    --before`.
    """
    with SmallDiskCluster(3, node_options=["--flush-interval", "10m"], thread_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        rows = "".join(f"u{number},1790000000,click\n" for number in range(1000))
        cluster.run_checked_command(
            "ingest", "ads", cluster.write_file("batch.csv", "user_id,timestamp,event_type\n" + rows)
        )
        for path in cluster.mount_points:
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - FREE_BYTES))
        time.sleep(3)
        cluster.run_checked_command("query", "ads", '{"type": "count"}')
        cluster.kill_nodes(0, 1, 2)
        cluster.restart_nodes(0, 1, 2)
        query = cluster.run_command("query", "ads", '{"type": "count"}', "--retry-timeout", "40s")
        erasure = cluster.run_command(
            "erase", "ads", "--before", "2027-01-01T00:00:00Z", "--yes", "--retry-timeout", "10s", timeout=150
        )
        assert query.returncode == 0, (
            f"after 40 s: {query.stderr.strip()[:400]}; erase exited with {erasure.returncode} "
            f"{erasure.stdout.strip()}{erasure.stderr.strip()[:200]}"
        )


@pytest.mark.usefixtures("private_namespaces")
def test_feed_continues_beside_one_full_and_one_dead_replica():
    """A feed continues beside one full and one dead replica.

    Steps: six nodes, each on a tmpfs. Leave 50 MiB free on one replica of a partition, and kill a second one. Offer
    small batches to a node of the other replica group for 20 s.
    """
    node_count = 6
    free_bytes = 50 << 20
    feed_seconds = 20
    with TmpfsCluster(node_count, disk_mebibytes=160, thread_count=1) as cluster:
        cluster.start_first_nodes(node_count)
        cluster.create_dataset("ads")
        urls = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]
        replicas = [cluster.urls.index(url.rstrip("/")) for url in urls]
        entry_index = min(set(range(node_count)) - set(replicas))
        path = cluster.get_data_directory(replicas[0])
        (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - free_bytes))

        def has_down_node():
            nodes = cluster.request("GET", "/v1/cluster", index=entry_index)[1].get("nodes", [])
            return any(node["state"] == "down" for node in nodes)

        cluster.kill_nodes(replicas[1])
        wait_until(has_down_node, 60, "a node that is down")
        time.sleep(3)
        body, deadline = "user_id,timestamp,event_type\nana,1790000000,click\n", time.monotonic() + feed_seconds
        arguments = ("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        while (reply := cluster.request(*arguments, index=entry_index))[0] != 200:
            assert time.monotonic() < deadline, f"no batch was committed in {feed_seconds} s: {reply}"
            time.sleep(0.5)
        query = {"type": "count", "min_snapshot": reply[1]["sequence"]}
        assert cluster.query("ads", query, index=entry_index)[0] == 200, "the batch is not visible"


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_restart_of_full_replica_does_not_block_deletion():
    """The restart of a full replica does not block a deletion.

    Steps: six nodes, each on a tmpfs. Leave 30 MiB free on two replicas of one partition, and wait until batches get
    429. Kill one of the two, offer 250 batches of 1 MB, and start it again. Delete all events.
    """
    free_bytes = 30 << 20
    batch_count = 250
    timeout_seconds = 130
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

        for path in map(cluster.get_data_directory, replicas[:2]):
            (path / "other-file").write_bytes(bytes(shutil.disk_usage(path).free - free_bytes))
        time.sleep(5)
        wait_until(lambda: send_batch(1) == 429, 30, "a refused batch")
        cluster.kill_nodes(replicas[0])
        wait_until(lambda: "down" in list_states(), 60, "a node that is down")
        accepted_count = sum(send_batch(1000) == 200 for _ in range(batch_count))
        print(f"{accepted_count} batches were accepted")
        cluster.start_node(replicas[0])
        time.sleep(20)
        cutoff = {"before": "2027-01-01T00:00:00Z"}
        status, reply = send_request("POST", "/v1/datasets/ads/deletions", cutoff)
        assert status == 200, reply
        deadline = time.monotonic() + timeout_seconds
        while (snapshot := send_request("GET", "/v1/cluster/snapshot")[1])["snapshot"] < reply["sequence"]:
            description = f"{accepted_count} batches were accepted; the deletion {reply} is not visible"
            assert time.monotonic() < deadline, f"{description}: {snapshot}, nodes {list_states()}"
            time.sleep(1)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_restarted_cluster_remembers_full_replica():
    """A restarted cluster remembers a full replica."""
    check_restart_beside_full_replica(restarts_all_nodes=True)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_restarted_node_remembers_full_replica():
    """A restarted node remembers a full replica.

    Steps: six nodes, each on a tmpfs. Leave 30 MiB free on two replicas of one partition, and wait until batches get
    429. Kill one of the two. Restart a node of the other replica group, offer it 250 batches of 1 MB, and start the
    replica again. Delete all events.
    """
    check_restart_beside_full_replica(restarts_all_nodes=False)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_restarted_node_accepts_batches_once_space_was_freed():
    """A restarted node accepts batches once space was freed.

    Steps, on three nodes: fill the disks of nodes 0 and 1 until batches get 429. Stop node 2. Free the space, and
    commit a batch. Start node 2, wait until it is ready, and send it batches.
    """
    free_bytes = 30 << 20

    def send_batch(cluster, index):
        body = "user_id,timestamp,event_type\nana,1790000000,click\n"
        return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"}, index=index)

    with TmpfsCluster(3, disk_mebibytes=160, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        paths = [cluster.get_data_directory(index) / "other-file" for index in (0, 1)]
        for path in paths:
            path.write_bytes(bytes(shutil.disk_usage(path.parent).free - free_bytes))
        wait_until(lambda: send_batch(cluster, 2)[0] == 429, 30, "a refused batch")
        time.sleep(5)
        cluster.kill_nodes(2)
        for path in paths:
            path.unlink()
        wait_until(lambda: send_batch(cluster, 0)[0] == 200, 30, "an accepted batch")
        time.sleep(5)
        cluster.start_node(2)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=2)[0] == 200, 30, "node 2 to be ready")
        start_time, refusals = time.monotonic(), []
        while (response := send_batch(cluster, 2))[0] == 429 and len(refusals) < 120:
            refusals.append(response[1])
            time.sleep(0.5)
        seconds = time.monotonic() - start_time
        assert len(refusals) < 6, f"the ready node refused batches for {seconds:.0f} s: {refusals[-1:]}"


@pytest.mark.slow
@pytest.mark.usefixtures("private_namespaces")
def test_restarts_of_full_node_do_not_hold_log_floor():
    """The restarts of a full node do not hold the log floor.

    Steps: four nodes take a batch every second. Leave 24 MiB on the disk of one of the two nodes that share a zone.
    That is where a disk stops which the node fills itself. Wait for six minutes.
    """
    duration_seconds = 360
    max_segment_count = 100
    options = ["--flush-interval", "5s", "--snapshot-retention", "2s"]
    with TmpfsCluster(4, disk_mebibytes=128, node_options=options, thread_count=1) as cluster:
        cluster.start_first_nodes(4)
        cluster.create_dataset("ads")
        disk = cluster.get_data_directory(3)
        (disk / "other-file").write_bytes(bytes(shutil.disk_usage(disk).free - FREE_BYTES))

        deadline = time.monotonic() + duration_seconds
        while time.monotonic() < deadline:
            cluster.send_rows("ads", [(f"u{number}", time.time(), "click") for number in range(100)], index=1)
            time.sleep(1)

        metrics = cluster.request("GET", "/metrics", index=1)[1].decode()
        segment_count = int(re.search(r"^userseq_log_segments (\d+)", metrics, re.MULTILINE)[1])
        partition_count = cluster.request("GET", "/v1/cluster", index=1)[1]["under_replicated_partitions"]
        restart_count = (cluster.directory / "processes.log").read_text().count("so the node restarts")
        assert segment_count < max_segment_count and partition_count == 0, (
            f"after {duration_seconds} s and {restart_count} restarts, the log has {segment_count} segments and "
            f"{partition_count} partitions are under-replicated"
        )


DATASET_NAMES = [f"ads{number}" for number in range(150)]
GROUP_FREE_BYTES = 4 << 20
OBSERVATION_SECONDS = 45
BODY = "user_id,timestamp,event_type\n" + "".join(f"u{number},1790000000,click\n" for number in range(100))


def fill_disks(paths, free_bytes):
    for path in paths:
        with path.open("wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(path).free - free_bytes)


def check_queries():
    """Return False if too few batches were accepted."""
    with TmpfsCluster(6, disk_mebibytes=120, node_options=["--flush-interval", "10s"], thread_count=1) as cluster:
        cluster.start_first_nodes(6)
        for dataset_name in DATASET_NAMES:
            cluster.create_dataset(dataset_name)
        sequence = cluster.send_rows("ads0", [("ana", 1790000000, "view")])
        assert cluster.query("ads0", {"type": "count", "min_snapshot": sequence})[0] == 200
        time.sleep(15)
        urls = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]["replicas"]
        replicas = [cluster.urls.index(url.rstrip("/")) for url in urls]
        voter_urls = [
            node["url"].rstrip("/") for node in cluster.request("GET", "/v1/cluster")[1]["nodes"] if node["voter"]
        ]
        entry_index = min(set(range(6)) - set(replicas), key=lambda index: cluster.urls[index] in voter_urls)

        def send_batch(dataset_name):
            path = f"/v1/datasets/{dataset_name}/events"
            return cluster.request("POST", path, BODY, {"Content-Type": "text/csv"}, index=entry_index)[0]

        # The entry node misses the first shortage reports, so it accepts batches until the next ones.
        cluster.kill_nodes(entry_index)
        fill_disks([cluster.get_data_directory(index) / "other-file" for index in replicas], GROUP_FREE_BYTES)
        time.sleep(2.2)
        cluster.start_node(entry_index)
        wait_until(lambda: cluster.request("GET", "/v1/ready", index=entry_index)[0] == 200, 30, "the entry node")
        with ThreadPoolExecutor(50) as executor:
            accepted_count = list(executor.map(send_batch, DATASET_NAMES)).count(200)
        print(f"{accepted_count} batches were accepted")
        if accepted_count < 80:
            return False
        deadline = time.monotonic() + OBSERVATION_SECONDS
        while time.monotonic() < deadline:
            status, reply = cluster.query("ads0", {"type": "count"}, index=entry_index)
            readiness = [cluster.request("GET", "/v1/ready", index=index)[1] for index in replicas]
            assert status == 200, f"a count got {status} {reply}; the replicas report {readiness}"
            time.sleep(1)
        return True


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_small_batches_do_not_take_nearly_full_group_out_of_service():
    """Small batches do not take a nearly full group out of service.

    Steps, on six nodes with 150 datasets: other files leave 4 MiB on the replicas of one partition. At once, send one
    batch of 100 events to each dataset. Query for 45 seconds. A restart of the entry node only widens the interval in
    which batches are still accepted.
    """
    assert any(check_queries() for _ in range(6)), "every attempt was inconclusive"


DAY_COUNT = 20
RECOVERY_TIMEOUT = 60


def format_csv(row_count):
    rows = (
        f"{random.getrandbits(20)},2026-11-{1 + index % DAY_COUNT:02}T10:00:00Z,click,{random.randbytes(60).hex()}\n"
        for index in range(row_count)
    )
    return "user_id,timestamp,event_type,page\n" + "".join(rows)


def read_free_megabytes(directory):
    statistics = os.statvfs(directory)
    return statistics.f_bavail * statistics.f_frsize >> 20


def fill_and_delete():
    with Cluster(1, node_options=["--flush-interval", "2s", "--snapshot-retention", "3s"]) as cluster:

        def send_batch():
            return cluster.request("POST", "/v1/datasets/ads/events", format_csv(10_000), {"Content-Type": "text/csv"})[
                0
            ]

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"page": "string"}})[0] == 200
        refusal_count, deadline = 0, time.monotonic() + 90
        while refusal_count < 10:
            assert time.monotonic() < deadline, "the disk did not fill within 90 s"
            refusal_count = refusal_count + 1 if send_batch() == 429 else 0
            time.sleep(1 if refusal_count else 0)
        initial_megabytes = read_free_megabytes(cluster.directory)
        cutoff = f"2026-11-{4:02}T00:00:00Z"
        status, reply = cluster.request("POST", "/v1/datasets/ads/deletions", {"before": cutoff})
        assert status == 200, reply
        deadline = time.monotonic() + RECOVERY_TIMEOUT
        while True:
            purge_status = cluster.request("GET", f"/v1/cluster/purges/{reply['sequence']}")[1]
            if purge_status.get("is_complete") or time.monotonic() > deadline:
                break
            time.sleep(1)
        assert purge_status.get("is_complete"), (
            f"{initial_megabytes} MiB were free before the deletion and {read_free_megabytes(cluster.directory)} MiB "
            f"{RECOVERY_TIMEOUT} s later; a write gets {send_batch()}; purge status: {purge_status}"
        )


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_small_deletion_frees_space_on_nearly_full_disk(monkeypatch):
    """A small deletion frees space on a nearly full disk.

    Steps: run one node on a 128 MiB tmpfs. Send 20 days of events until writes get 429. Delete the first three days,
    15%, with `before`, and wait 60 s.
    """
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128m", "tmpfs", directory], check=True)
        try:
            monkeypatch.setattr(tempfile, "tempdir", directory)
            fill_and_delete()
        finally:
            subprocess.run(["umount", "--lazy", directory], check=True)


@pytest.mark.slow
@pytest.mark.usefixtures("private_namespaces")
def test_full_node_returns_after_its_events_are_deleted():
    """A full node returns after its events are deleted.

    Steps: three nodes, of which one has a smaller disk. Send batches until that node goes out of service, and delete
    all their events with `erase --before`. Leave the node stopped until the log is truncated past the deletion, which
    takes five minutes, and start it.
    """
    timeout_seconds = 45

    def send_batch(cluster):
        rows = "".join(f"u{number},1790000000,click,{os.urandom(300).hex()}\n" for number in range(1_000))
        body = "user_id,timestamp,event_type,url\n" + rows
        cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})

    options = ["--flush-interval", "2s", "--snapshot-retention", "2s"]
    with TmpfsCluster(3, disk_mebibytes=400, node_options=options, thread_count=1) as cluster:
        small_disk = cluster.get_data_directory(2)
        subprocess.run(["mount", "-o", "remount,size=90m", small_disk], check=True)
        cluster.start_first_nodes(3)
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
        cluster.send_rows("ads", [(f"u{number}", 1_795_000_000, "kept") for number in range(1_000)])

        def try_fill_disk():
            send_batch(cluster)
            return cluster.request("GET", "/v1/ready", index=2)[0] != 200

        wait_until(try_fill_disk, 180, "the node to go out of service")
        cluster.kill_nodes(2)
        arguments = ["erase", "ads", "--before", "2026-10-01T00:00:00Z"]
        result = cluster.run_command(*arguments, "--yes")
        assert result.returncode == 0, result.stderr
        wait_until(lambda: b"userseq_log_segments 0" in cluster.request("GET", "/metrics")[1], 400, "the truncation")
        time.sleep(5)

        cluster.start_node(2)
        time.sleep(timeout_seconds)
        status, reply = cluster.request("GET", "/v1/ready", index=2)
        used_mebibytes = [shutil.disk_usage(path).used >> 20 for path in cluster.mount_points]
        assert status == 200, f"the disks hold {used_mebibytes} MiB, and the node is not ready: {reply}"
        cluster.wait_until_healthy(range(3), timeout=10)
