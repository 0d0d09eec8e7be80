"""Backups and their restores."""

import base64
import json
import random
import subprocess
import tempfile
import threading
from pathlib import Path

import pytest

from support.harness import Cluster
from support.history_cluster import NamespaceCluster
from support.isolated_node import cut_off_follower

CONTENT = "user_id,timestamp,event_type\nalice,2026-11-01T10:00:00Z,click\nbob,2026-11-01T10:00:00Z,click\n"


def run_command(cluster, nodes, *arguments):
    urls = ",".join(node.address for node in nodes)
    argv = [cluster.binary_path, *map(str, arguments), "--url", urls]
    return subprocess.run(argv, check=False, capture_output=True, text=True, timeout=120)


def run_checked_command(cluster, nodes, *arguments):
    result = run_command(cluster, nodes, *arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_backup_succeeds_beside_isolated_node():
    """A backup succeeds beside an isolated node.

    Steps: three nodes in private namespaces. Cut one follower off from its peers; clients still reach it. Once it is
    declared down, run `backup` with all three URLs, that node's first.
    """
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        events_path, backup_directory = Path(directory, "events.csv"), Path(directory, "backup")
        events_path.write_text(CONTENT)
        run_checked_command(cluster, cluster.nodes, "load", "ads", events_path)
        cut_node, other_nodes = cut_off_follower(cluster)
        nodes = [cut_node, *other_nodes]
        result = run_command(cluster, nodes, "backup", "ads", backup_directory)
        assert result.returncode == 0, f"the backup fails with two of three nodes healthy: {result.stderr.strip()}"


def test_backup_refuses_directory_with_subdirectories(cluster):
    """A backup refuses a directory with subdirectories.

    Steps: create `events/date=2026-11-01/day.csv`, load `events`, and back up into `events`.
    """
    content = "user_id,timestamp,event_type\na,2026-11-01T10:00:00Z,click\n"
    events_directory = cluster.write_file("events/date=2026-11-01/day.csv", content).parents[1]
    result = cluster.run_command("load", "ads", events_directory)
    assert result.returncode == 0, result.stderr
    result = cluster.run_command("backup", "ads", events_directory)
    names = sorted(path.name for path in events_directory.iterdir())
    assert names == ["date=2026-11-01"], f"the backup was written beside other files: {names}"


EVENT_COUNT = 70_000
PAYLOAD_LENGTH = 3000


def write_events(path):
    generator = random.Random(1)
    with open(path, "w") as file:
        for number in range(EVENT_COUNT):
            payload = base64.b64encode(generator.randbytes(PAYLOAD_LENGTH * 3 // 4)).decode()
            event = {
                "user_id": number % 5000,
                "timestamp": 1790000000 + number,
                "event_type": "bid",
                "payload": payload,
            }
            file.write(json.dumps(event) + "\n")


@pytest.mark.extended
def test_backup_of_large_events_can_be_restored():
    """A backup of large events can be restored.

    Steps: load 70,000 NDJSON events, each with a random `payload` of 3,000 characters; the limit of a string is 64 KiB.
    Run `backup` and `restore` with their default options, then `export` and `load`.
    """
    with Cluster(1) as cluster:
        write_events(cluster.directory / "events.ndjson")
        result = cluster.run_command("load", "ads", cluster.directory / "events.ndjson")
        assert result.returncode == 0, result.stderr
        failures = []
        for save_command, read_command in (("backup", "restore"), ("export", "load")):
            result = cluster.run_command(save_command, "ads", cluster.directory / save_command)
            assert result.returncode == 0, result.stderr
            result = cluster.run_command(read_command, f"from_{save_command}", cluster.directory / save_command)
            if result.returncode != 0 or json.loads(result.stdout)["inserted_count"] != EVENT_COUNT:
                failures.append(
                    f"{read_command} exited with {result.returncode}: {result.stdout}{result.stderr.strip()}"
                )
        assert not failures, "; ".join(failures)


def test_backup_of_older_snapshot_can_be_restored(cluster):
    """A backup of an older snapshot can be restored.

    Steps: put the table `geo` with the column `city`, and note the snapshot. Drop the table, and add the property
    `geo.city`, as when the feed starts to carry the value. Back up the noted snapshot and restore it.
    """
    content = "user_id,timestamp,event_type\na,2026-11-01T10:00:00Z,click\n"
    backup_directory = cluster.directory / "backup"
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", content))
    table_path = cluster.write_file("geo.csv", "user_id,city\na,Berlin\n")
    output = cluster.run_checked_command("table", "put", "ads", "geo", table_path, "--key", "user_id").stdout
    snapshot = json.loads(output)["sequence"]
    assert cluster.request("DELETE", "/v1/datasets/ads/tables/geo")[0] == 200
    properties = {"geo.city": "string"}
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
    result = cluster.run_command("backup", "ads", backup_directory, "--snapshot", snapshot)
    if result.returncode != 0:
        return
    result = cluster.run_command("restore", "restored", backup_directory)
    assert result.returncode == 0, f"the backup succeeded, and its restore fails: {result.stderr.strip()}"


@pytest.mark.extended
@pytest.mark.usefixtures("private_namespaces")
def test_backup_does_not_take_snapshot_of_isolated_node():
    """A backup does not take the snapshot of an isolated node.

    Steps: three nodes in private namespaces. Cut one follower off from its peers; clients still reach it. Erase alice
    through the others. Start `backup` with all three URLs, that node's first, and end the cut 6 s later. Restore the
    backup.
    """
    with tempfile.TemporaryDirectory() as directory, NamespaceCluster(directory, 3, thread_count=1) as cluster:
        events_path, backup_directory = Path(directory, "events.csv"), Path(directory, "backup")
        events_path.write_text(CONTENT)
        run_checked_command(cluster, cluster.nodes, "load", "ads", events_path)
        cut_node, other_nodes = cut_off_follower(cluster)
        sequence = run_checked_command(cluster, other_nodes, "erase", "ads", "alice", "--yes")["sequence"]
        nodes = [cut_node, *other_nodes]
        reconnection = threading.Timer(6, cluster.set_rules, [[]])
        reconnection.start()
        result = run_command(cluster, nodes, "backup", "ads", backup_directory)
        reconnection.join()
        if result.returncode != 0:
            return
        commit = run_checked_command(cluster, other_nodes, "restore", "restored", backup_directory)
        snapshot = json.loads(result.stdout)["snapshot"]
        assert snapshot >= sequence and commit["event_count"] == 1, (
            f"the backup began after the erasure {sequence}, but has snapshot {snapshot} and "
            f"{commit['event_count']} events, expected 1"
        )


def test_source_name_with_control_character_is_restored_or_refused():
    r"""A source name with a control character is restored or refused.

    Steps: send a batch with `Userseq-Offsets: {"source": "feed\u007f", ...}`, where DEL is a JSON escape. Run `backup`
    and `restore`.
    """
    source = "feed\x7f"
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        update = json.dumps({"source": source, "partitions": [{"partition": 0, "from": None, "to": 1}]})
        status, reply = cluster.request(
            "POST",
            "/v1/datasets/ads/events",
            "user_id,timestamp,event_type\nana,1790000000,click\n",
            {"Content-Type": "text/csv", "Userseq-Offsets": update},
        )
        if status == 400:
            return
        assert status == 200, reply
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200
        backup = cluster.run_command(
            "backup",
            "ads",
            cluster.directory / "backup",
            "--snapshot",
            cluster.query("ads", {"type": "count"})[1]["snapshot"],
        )
        assert backup.returncode == 0, backup.stderr
        restore = cluster.run_command("restore", "copy", cluster.directory / "backup")
        assert restore.returncode == 0, (
            f"backup exited with 0, and restore with {restore.returncode}: {restore.stderr.strip()}"
        )
        sources = cluster.request("GET", "/v1/datasets/copy/offsets")[1]["sources"]
        assert sources == {source: {"0": 1}}, f"the restored offsets are {sources}"
