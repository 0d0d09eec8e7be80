"""Missing, damaged and unreadable files, and failing syncs."""

import contextlib
import re
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

import pytest

from support.disk_faults import DiskFaults, requires_column_faults
from support.harness import Cluster, wait_until
from support.history_cluster import NamespaceCluster
from support.manual_cluster import ManualCluster

DATASET_PATH = "/v1/datasets/ads"


def send_events(node, event_count, timestamp):
    body = "user_id,timestamp,event_type\n" + "".join(f"u{number},{timestamp},click\n" for number in range(event_count))
    status, reply, _ = node.send_request("POST", DATASET_PATH + "/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply


def get_delta_event_count(node):
    metrics = node.send_request("GET", "/metrics", is_raw=True)[1].decode()
    return int(re.search(r"^userseq_delta_events (\d+)", metrics, re.MULTILINE)[1])


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_dataset_compact_reports_replica_that_fails():
    """`dataset compact` reports a replica that fails.

    Steps: three nodes in private namespaces. Send 10,000 events, compact, and send 100 more. Reject the connections
    from one follower to the other; both stay `up`. Send `POST D/compact` to the first.
    """
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        leader = cluster.find_nodes("leader")[0]
        entry_node, other_node = (node for node in cluster.nodes if node is not leader)
        assert leader.send_request("PUT", DATASET_PATH, {})[0] == 200
        send_events(leader, 10_000, 1790000000)
        assert leader.send_request("POST", DATASET_PATH + "/compact")[0] == 200
        send_events(leader, 100, 1790000001)
        wait_until(lambda: get_delta_event_count(other_node) == 100, 10, "the delta")
        cluster.set_rules(cluster.build_cut_rules([entry_node], [other_node], "reject with tcp reset"))
        status = entry_node.send_request("POST", DATASET_PATH + "/compact", timeout=60)[0]
        time.sleep(2)
        assert all(entry["state"] == "up" for entry in leader.send_request("GET", "/v1/cluster")[1]["nodes"])
        delta_event_count = get_delta_event_count(other_node)
        assert status != 200 or delta_event_count == 0, (
            f"the compaction returns 200, and a live replica has {delta_event_count} delta events, expected 0"
        )


@pytest.mark.extended
def test_node_survives_failed_sync_during_its_restart():
    """A node survives a failed sync during its restart.

    Steps, on three nodes: half of the fsyncs of node 2 fail with EIO, for at most 60 s. Then the disk works again.
    """
    failing_node_index = 2
    max_failure_seconds = 60
    with ManualCluster(3) as cluster:
        faults = DiskFaults(cluster.directory)
        for index in range(3):
            cluster.start_node(index, faults.environment if index == failing_node_index else None)
        cluster.initialize(3)
        cluster.wait_until_healthy([0, 1, 2])
        process = cluster.node_processes[failing_node_index]
        faults.start_sync_failures()
        wait_until(
            lambda: cluster.request("GET", "/v1/ready", index=failing_node_index)[0] != 200,
            30,
            "the first failed fsync",
        )
        deadline = time.monotonic() + max_failure_seconds
        while process.poll() is None and time.monotonic() < deadline:
            time.sleep(0.2)
        faults.stop_sync_failures()
        last_line = (cluster.directory / "processes.log").read_text().splitlines()[-1]
        assert process.poll() is None, f"the node exited with status {process.poll()}: {last_line}"
        cluster.wait_until_healthy([0, 1, 2], timeout=100)


@pytest.mark.extended
def test_voter_without_its_checkpoint_rejoins():
    """A voter without its checkpoint rejoins.

    Steps: three nodes. Erase a user, which makes the voters write a checkpoint and truncate their Raft logs. Kill one
    node, delete its `catalog/raft/checkpoint`, as a file system check does with a damaged inode, and start it.
    """
    with Cluster(3, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"]) as cluster:
        path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type\na,1790000000,click\nb,1790000000,click\n"
        )
        cluster.run_checked_command("load", "ads", path)
        cluster.run_checked_command("erase", "ads", "a", "--yes")
        cluster.run_checked_command("purge-status", "2", "--wait")
        checkpoint_path = Path(cluster.nodes[1]["data_dir"]) / "catalog" / "raft" / "checkpoint"
        wait_until(checkpoint_path.exists, 30, "a checkpoint")
        cluster.kill_nodes(1)
        checkpoint_path.unlink()
        cluster.restart_nodes(1)
        time.sleep(5)
        deadline = time.monotonic() + 40
        while (readiness := cluster.request("GET", "/v1/ready", index=1))[0] != 200 and time.monotonic() < deadline:
            time.sleep(0.5)
        assert readiness[0] == 200, f"45 s after its start the node is not ready: {readiness}"


DAMAGED_NODE_INDEX = 2
RECOVERY_TIMEOUT_SECONDS = 25


def find_failure(file_name):
    with ManualCluster(3, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"]) as cluster:
        faults = DiskFaults(cluster.directory)
        cluster.start_first_nodes(3)
        for dataset_name in ("idle", "ads"):
            cluster.create_dataset(dataset_name)
            cluster.send_rows(dataset_name, [(f"user-{index}", 1790000000, "click") for index in range(100)])
        time.sleep(3)
        # The erasure makes the voters write a checkpoint.
        cluster.run_checked_command("erase", "ads", "user-0", "--yes")
        path = cluster.get_data_directory(DAMAGED_NODE_INDEX) / file_name
        wait_until(path.exists, 30, file_name)
        cluster.kill_nodes(DAMAGED_NODE_INDEX)
        faults.make_unreadable(path)
        cluster.start_node(DAMAGED_NODE_INDEX, faults.environment)
        try:
            time.sleep(3)
            cluster.wait_until_healthy([0, 1, 2], RECOVERY_TIMEOUT_SECONDS)
        except TimeoutError:
            exit_status = cluster.node_processes[DAMAGED_NODE_INDEX].poll()
            readiness = cluster.request("GET", "/v1/ready", index=DAMAGED_NODE_INDEX)
            return f"{file_name}: " + (
                f"the node is not ready: {readiness}" if exit_status is None else f"the node exited with {exit_status}"
            )


@pytest.mark.extended
def test_unreadable_file_is_rebuilt():
    """An unreadable file is rebuilt.

    Steps, on three nodes, once for each file: kill node 2, make reads of the file's inode fail with EIO, and start the
    node.
    """
    failures = [
        failure
        for failure in map(find_failure, ["catalog/raft/log", "catalog/raft/checkpoint", "idle-stores.0"])
        if failure
    ]
    assert not failures, "; ".join(failures)


def test_single_node_keeps_run_files_without_manifest():
    """A single node keeps run files without a manifest.

    Steps, on one node: load 1,000 events and wait until the log is truncated. Kill the node, and move one store's
    `manifest` away, as a file system check does with a damaged inode. Start the node: queries fail. Kill it, put the
    manifest back, and start it.
    """
    event_count = 1000
    with ManualCluster(1, node_options=["--flush-interval", "1s"]) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [(f"user-{index}", 1790000000, "click") for index in range(event_count)])
        wait_until(
            lambda: not any((cluster.get_data_directory(0) / "slices").iterdir()), 30, "the truncation of the log"
        )
        cluster.kill_nodes(0)
        manifest_path = next((cluster.get_data_directory(0) / "replicas").glob("*/manifest"))
        manifest_content = manifest_path.read_bytes()
        manifest_path.unlink()
        cluster.start_node(0, join_indexes=[])
        time.sleep(6)
        cluster.kill_nodes(0)

        assert any(manifest_path.parent.glob("*.run")), f"the run files of {manifest_path.parent.name} were deleted"
        manifest_path.write_bytes(manifest_content)
        cluster.start_node(0, join_indexes=[])
        answer = wait_until(
            lambda: (reply := cluster.query("ads", {"type": "count"}))[0] == 200 and reply[1], 30, "an answer"
        )
        assert answer["rows"][0]["events"] == event_count, f"expected {event_count} events: {answer['rows']}"


def count_events(answer):
    return sum(row["events"] for row in answer["rows"])


@pytest.mark.extended
def test_single_node_does_not_drop_damaged_log_tail():
    """A single node does not drop a damaged log tail.

    Steps, on one node:
    1. Commit 30 batches of 100 events. Query them. Wait for 3 s, so that no write that concerns them is in progress.
    2. Kill the node. Overwrite the last 512 bytes of `catalog/raft/log` with zeros, like one lost sector. They hold
       many synced records. Start the node.
    """
    batch_count = 30
    batch_event_count = 100
    damaged_byte_count = 512
    # Without a flush, the outcome does not depend on the time of the last one.
    with ManualCluster(1, node_options=["--flush-interval", "10m"]) as cluster:
        cluster.start_node(0, join_indexes=[])
        cluster.initialize(1)
        cluster.create_dataset("ads")
        for batch_index in range(batch_count):
            rows = [(f"user-{index}", 1790000000 + batch_index, "click") for index in range(batch_event_count)]
            sequence = cluster.send_rows("ads", rows)
        earlier_answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]
        time.sleep(3)
        cluster.kill_nodes(0)

        log_path = cluster.get_data_directory(0) / "catalog" / "raft" / "log"
        content = log_path.read_bytes()
        log_path.write_bytes(content[:-damaged_byte_count] + bytes(damaged_byte_count))
        cluster.start_node(0, join_indexes=[])
        time.sleep(8)
        status, answer = cluster.query("ads", {"type": "count"})
        assert status != 404, f"the dataset is gone: {answer}"
        if status == 200:
            segment_count = len(list((cluster.get_data_directory(0) / "slices").iterdir()))
            assert count_events(answer) == count_events(earlier_answer), (
                f"{count_events(answer)} events at snapshot {answer['snapshot']} with warnings {answer.get('warnings')}, after "
                f"{count_events(earlier_answer)} at snapshot {earlier_answer['snapshot']}; {segment_count} segments remain"
            )


@contextlib.contextmanager
def mount_image(image_path):
    mount_path = image_path.with_suffix("")
    mount_path.mkdir()
    subprocess.run(["mount", "-o", "loop", image_path, mount_path], check=True)
    try:
        yield mount_path
    finally:
        subprocess.run(["umount", mount_path], check=True)


def read_files(directory):
    return {
        path.name: path.read_bytes() for path in directory.iterdir() if path.is_file() and not path.name.startswith(".")
    }


@pytest.mark.usefixtures("private_namespaces")
def test_exported_table_survives_power_loss():
    """An exported table survives a power loss.

    Steps: export a table of 1,000 rows to ext4 with default options on a loop device. Wait for the next journal commit.
    Copy the image, which is what a power loss leaves, and mount the copy.
    """
    image_bytes = 32 << 20
    journal_commit_seconds = 5
    with Cluster(1) as cluster:
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n")
        table_path = cluster.write_file(
            "tiers.csv", "user_id,tier\n" + "".join(f"user-{index},gold\n" for index in range(1000))
        )
        cluster.run_checked_command("load", "ads", events_path)
        cluster.run_checked_command("table", "put", "ads", "tiers", table_path, "--key", "user_id")
        image_path, copy_path = cluster.write_file("disk.img", bytes(image_bytes)), cluster.directory / "copy.img"
        subprocess.run(["mkfs.ext4", "-q", image_path], check=True)
        with mount_image(image_path) as mount_path:
            arguments = ["table", "export", "ads", "tiers", mount_path / "tiers.csv"]
            cluster.run_checked_command(*arguments)
            expected_files = read_files(mount_path)
            time.sleep(journal_commit_seconds + 2)
            shutil.copy(image_path, copy_path)
        with mount_image(copy_path) as mount_path:
            for name, content in read_files(mount_path).items():
                assert content == expected_files[name], (
                    f"{name} has {len(content)} of {len(expected_files[name])} bytes"
                )


@pytest.mark.extended
@requires_column_faults
@pytest.mark.parametrize("reader", ["query", "sql"])
def test_unreadable_columns_fail_over_and_are_rebuilt(reader):
    """Steps: restart node 2, so that it has opened its files but cached no property. Make reads of its run files fail
    with EIO, and query a property.
    """
    path, body = {
        "query": (DATASET_PATH + "/query", {"type": "count", "breakdown": ["page"], "limit": 5, "cache": False}),
        "sql": ("/v1/sql", {"sql": "select page, count(*) from ads group by 1 order by 1 limit 5"}),
    }[reader]
    with ManualCluster(3, node_options=["--flush-interval", "1s", "--snapshot-retention", "1s"]) as cluster:
        faults = DiskFaults(cluster.directory)
        cluster.start_first_nodes(3)
        cluster.run_checked_command("generate", cluster.directory / "events", "--events", "1e6")
        cluster.run_checked_command("load", "ads", cluster.directory / "events")
        time.sleep(4)
        cluster.kill_nodes(DAMAGED_NODE_INDEX)
        cluster.start_node(DAMAGED_NODE_INDEX, faults.environment)
        cluster.wait_until_healthy([0, 1, 2])
        time.sleep(3)
        run_paths = list(cluster.get_data_directory(DAMAGED_NODE_INDEX).glob("replicas/*/*.run"))
        assert run_paths
        for run_path in run_paths:
            faults.make_unreadable(run_path)
        results = []

        def is_replica_rebuilt():
            status, reply = cluster.request("POST", path, body)
            assert status == 200, reply
            results.append(reply["rows"])
            return not all(run_path.exists() for run_path in run_paths)

        wait_until(is_replica_rebuilt, RECOVERY_TIMEOUT_SECONDS, "the removal of an unreadable file")
        cluster.wait_until_healthy([0, 1, 2])
        cluster.kill_nodes(DAMAGED_NODE_INDEX)
        expected_rows = cluster.request("POST", path, body)[1]["rows"]
        assert all(rows == expected_rows for rows in results), f"expected {expected_rows}, got {results}"
