"""A restored dataset has the definition of its backup, and all of its events."""

import hashlib
import json

import pytest

EVENTS = """user_id,timestamp,event_type,event_id,auction_id
ana,2026-11-01T10:00:00Z,click,browser,1
ana,2026-11-01T10:00:00Z,click,server,1
"""


def create_backup(cluster):
    cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
    return cluster.directory / "backup"


def load_events(cluster):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS))


def add_key(backup_directory):
    """Give the backup a key that merges its events, as release 0.5.0 did with a key that was newer than the snapshot."""
    path = backup_directory / "manifest.json"
    content = json.loads(path.read_text())["content"]
    content["plan"]["dataset"]["identity"] = {"key": ["auction_id"], "append": False}
    text = json.dumps(content)
    path.write_text(f'{{"version": 4, "sha256": "{hashlib.sha256(text.encode()).hexdigest()}", "content": {text}}}')


@pytest.mark.parametrize(("option", "expected_count"), [("--without-key", 2), ("--on-conflict=keep-first", 1)])
def test_restore_merges_events_only_on_request(cluster, option, expected_count):
    load_events(cluster)
    backup_directory = create_backup(cluster)
    add_key(backup_directory)
    result = cluster.run_command("restore", "refused", backup_directory)
    assert result.returncode == 1 and "1 of the backup's 2 events would be dropped" in result.stderr
    assert all(load["sequence"] is None for load in cluster.request("GET", "/v1/datasets/refused/loads")[1]["loads"])
    cluster.run_checked_command("restore", "copy", backup_directory, option)
    assert cluster.query("copy", {"type": "count"})[1]["rows"][0]["events"] == expected_count


def test_restore_refuses_dataset_with_time_to_live(cluster):
    load_events(cluster)
    cluster.run_checked_command("dataset", "put", "copy")
    cluster.run_checked_command("dataset", "time-to-live", "copy", "1d", "--yes")
    result = cluster.run_command("restore", "copy", create_backup(cluster))
    assert result.returncode == 1 and "has a time to live" in result.stderr


def test_restore_withdraws_append(cluster):
    load_events(cluster)
    cluster.run_checked_command("dataset", "put", "copy", "--append")
    cluster.run_checked_command("restore", "copy", create_backup(cluster))
    assert not cluster.request("GET", "/v1/datasets/copy")[1].get("identity", {}).get("append")


def test_restore_omits_removed_alias_of_rename(cluster):
    load_events(cluster)
    assert cluster.request("POST", "/v1/datasets/ads/renames", {"from": "auction_id", "to": "bid"})[0] == 200
    status, expected = cluster.request("PATCH", "/v1/datasets/ads/parsing", {"aliases": {"bid": None}})
    assert status == 200, expected
    cluster.run_checked_command("restore", "copy", create_backup(cluster))
    assert cluster.request("GET", "/v1/datasets/copy/parsing")[1] == expected
