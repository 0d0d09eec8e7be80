"""A repeated restore deletes no event that was committed after the restore."""

import time

import pytest

from support.harness import Cluster

DAY_SECONDS = 86400
OBSERVATION_SECONDS = 10


def load_events(cluster, age_days):
    timestamp = int(time.time()) - age_days * DAY_SECONDS
    rows = "".join(f"user-{index},{timestamp},click,{index}\n" for index in range(100))
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + rows)
    cluster.run_checked_command("load", "ads", path)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_repeated_restore_does_not_set_time_to_live_again(has_trigger):
    """Steps: restore a backup with its time to live of 30 days. Turn that off, and load events that are 60 days old.
    With the trigger, repeat the restore, which should only print its commit.
    """
    with Cluster(1) as cluster, Cluster(1) as new_cluster:
        load_events(cluster, 1)
        cluster.run_checked_command("dataset", "time-to-live", "ads", "30d", "--yes")
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        restore_arguments = ["restore", "ads", cluster.directory / "backup", "--with-time-to-live"]
        new_cluster.run_checked_command(*restore_arguments)
        new_cluster.run_checked_command("dataset", "time-to-live", "ads", "off")
        load_events(new_cluster, 60)
        if has_trigger:
            new_cluster.run_checked_command(*restore_arguments)
        time.sleep(OBSERVATION_SECONDS)
        event_count = new_cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        if event_count != 200:
            pytest.fail(f"expected 200 events, actual {event_count}")
