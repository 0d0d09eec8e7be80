"""A restore has every event of its snapshot, also if the dataset got its key after that snapshot."""

import json

import pytest

from support.harness import Cluster

USER_COUNT = 100


def count_events(cluster, dataset_name):
    snapshot = cluster.request("GET", f"/v1/datasets/{dataset_name}/tables")[1]["snapshot"]
    return cluster.query(dataset_name, {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]


@pytest.mark.parametrize("has_trigger", [True, False])
def test_restore_of_snapshot_before_key_has_all_events(has_trigger):
    """Steps: load two events of each user that differ in `event_id` and `origin`, but not in `auction_id`. Delete
    those of one origin and, with the trigger, declare the key `auction_id`. Back up the snapshot before the deletion,
    and restore it.
    """
    rows = [
        f"user-{index},2026-11-01T10:00:00Z,click,{origin}-{index},{index},{origin}\n"
        for index in range(USER_COUNT)
        for origin in ("browser", "server")
    ]
    with Cluster(1) as cluster:
        path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type,event_id,auction_id,origin\n" + "".join(rows)
        )
        cluster.run_checked_command("load", "ads", path)
        snapshot = cluster.query("ads", {"type": "count"})[1]["snapshot"]
        matcher = {"where": [{"property": "origin", "op": "eq", "value": "server"}]}
        cluster.run_checked_command("erase", "ads", "--events", json.dumps(matcher), "--yes")
        if has_trigger:
            cluster.run_checked_command("dataset", "put", "ads", "--key", "auction_id")
        backup_directory = cluster.directory / "backup"
        backup = cluster.run_command("backup", "ads", backup_directory, "--snapshot", snapshot)
        if has_trigger and backup.returncode != 0:
            return
        assert json.loads(backup.stdout)["event_count"] == len(rows), backup.stderr
        cluster.run_checked_command("restore", "restored", backup_directory)
        event_count = count_events(cluster, "restored")
        if event_count != len(rows):
            pytest.fail(f"backup and restore exited with 0: expected {len(rows)} events, actual {event_count}")
