"""A backup or export of the snapshot before a deletion recognises the same repeated writes as its dataset did."""

import json
import time

import pytest

from support.harness import Cluster

EVENT_COUNT = 100
RANGE_OPTIONS = ["--from", "2026-11-02", "--to", "2026-11-03"]


def format_rows(has_ids):
    rows = (f"user-{index},2026-11-02T10:00:00Z,click,{index if has_ids else ''}\n" for index in range(EVENT_COUNT))
    return "user_id,timestamp,event_type,event_id\n" + "".join(rows)


def count_events(cluster, dataset_name):
    time.sleep(2)
    return cluster.query(dataset_name, {"type": "count"})[1]["rows"][0]["events"]


def save_snapshot_around_deletion(cluster, command, is_deletion_first):
    """Delete the day, and save the snapshot before that with `command`, in either order. Return the directory."""
    snapshot = json.loads(cluster.run_checked_command("status", "--format", "json").stdout)["snapshot"]
    directory = cluster.directory / "saved"
    steps = [[command, "ads", directory, "--snapshot", snapshot], ["erase", "ads", *RANGE_OPTIONS, "--yes"]]
    for arguments in reversed(steps) if is_deletion_first else steps:
        cluster.run_checked_command(*arguments)
    return directory


@pytest.mark.parametrize("has_trigger", [True, False])
def test_restored_dataset_refuses_feed_that_repeats_file(has_trigger):
    """Steps: load a file without ids, delete its day, and restore a backup of the snapshot before the deletion. With the
    trigger the backup runs after the deletion. A feed then sends the same events with ids.
    """
    with Cluster(1) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("day.csv", format_rows(has_ids=False)))
        cluster.run_checked_command("restore", "copy", save_snapshot_around_deletion(cluster, "backup", has_trigger))
        status, reply = cluster.request(
            "POST", "/v1/datasets/copy/events", format_rows(has_ids=True), {"Content-Type": "text/csv"}
        )
        if (event_count := count_events(cluster, "copy")) != EVENT_COUNT:
            pytest.fail(f"expected {EVENT_COUNT} events, actual {event_count}; the batch got {status}: {reply}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_export_has_generated_ids_of_its_snapshot(has_trigger):
    """Steps: load a file without ids with `--append`, delete its day, and load an export of the snapshot before the
    deletion. With the trigger the export runs after the deletion. The nightly job then repeats the file.
    """
    with Cluster(1) as cluster:
        path = cluster.write_file("day.csv", format_rows(has_ids=False))
        cluster.run_checked_command("load", "ads", path, "--append")
        cluster.run_checked_command("load", "ads", save_snapshot_around_deletion(cluster, "export", has_trigger))
        cluster.run_checked_command("load", "ads", path)
        if (event_count := count_events(cluster, "ads")) != EVENT_COUNT:
            pytest.fail(f"expected {EVENT_COUNT} events, actual {event_count}")
