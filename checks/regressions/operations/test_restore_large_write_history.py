"""A backup restores whatever the size of its dataset's record of writes."""

import json

import pytest

from support.harness import Cluster

FIRST_TIMESTAMP = 1_790_000_000
HEADER = "user_id,timestamp,event_type,event_id\n"
LOAD_COUNT = 4


def count_events(cluster, dataset_name):
    snapshot = cluster.request("GET", f"/v1/datasets/{dataset_name}/tables")[1]["snapshot"]
    rows = cluster.query(dataset_name, {"type": "count", "min_snapshot": snapshot})[1]["rows"]
    return sum(row["events"] for row in rows)


def load_many_files(cluster, has_trigger):
    """Load 9,800 files, or else 4,000, of one event each."""
    files_per_load = 2450 if has_trigger else 1000
    for load_index in range(LOAD_COUNT):
        for file_index in range(files_per_load):
            number = load_index * files_per_load + file_index
            row = f"user-{number},{FIRST_TIMESTAMP + number},click,{number}\n"
            cluster.write_file(f"night-{load_index}/{file_index}.csv", HEADER + row)
        cluster.run_checked_command("load", "ads", cluster.directory / f"night-{load_index}")


def load_many_event_types(cluster, has_trigger):
    """Load 1,000 event types, or else 100, each of which occurs once a day for 32 days."""
    type_count = 1000 if has_trigger else 100
    for load_index in range(LOAD_COUNT):
        rows = [
            f"user-{type_index},{FIRST_TIMESTAMP + day * 86400},type-{type_index},{day}\n"
            for day in range(8 * load_index, 8 * load_index + 8)
            for type_index in range(type_count)
        ]
        cluster.run_checked_command("load", "ads", cluster.write_file(f"{load_index}.csv", HEADER + "".join(rows)))


@pytest.mark.parametrize("load_events", [load_many_files, load_many_event_types])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_backup_with_large_write_history_can_be_restored(has_trigger, load_events):
    """Steps: run four loads that all succeed, take a backup, and restore it under another name."""
    with Cluster(1) as cluster:
        load_events(cluster, has_trigger)
        expected_count = count_events(cluster, "ads")
        backup_directory = cluster.directory / "backup"
        backup = json.loads(cluster.run_checked_command("backup", "ads", backup_directory).stdout)
        assert backup["event_count"] == expected_count
        result = cluster.run_command("restore", "restored", backup_directory)
        actual_count = count_events(cluster, "restored")
        if (result.returncode, actual_count) != (0, expected_count):
            pytest.fail(
                f"restore: expected exit code 0 and {expected_count} events, actual exit code {result.returncode} and "
                f"{actual_count} events: {result.stderr.splitlines()[-1]}"
            )


@pytest.mark.parametrize("has_trigger", [True, False])
def test_directory_of_many_files_can_be_loaded(has_trigger):
    """Steps: load a directory of 9,800 files, or else 4,000, of one event each."""
    file_count = 9800 if has_trigger else 4000
    with Cluster(1) as cluster:
        for number in range(file_count):
            row = f"user-{number},{FIRST_TIMESTAMP + number},click,{number}\n"
            cluster.write_file(f"events/{number}.csv", HEADER + row)
        result = cluster.run_command("load", "ads", cluster.directory / "events")
        if result.returncode != 0:
            pytest.fail(f"load: expected exit code 0, actual {result.returncode}: {result.stderr.strip()}")
        assert count_events(cluster, "ads") == file_count
