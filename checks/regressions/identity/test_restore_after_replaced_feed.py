"""A restored dataset accepts the next batch of the feed that its source had."""

import pytest

from support.harness import Cluster

HEADER = "user_id,timestamp,event_type\n"


def send_event(cluster, dataset_name, timestamp):
    body = f"{HEADER}ana,{timestamp},click\n"
    return cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"})


@pytest.mark.parametrize("has_trigger", [True, False])
def test_restored_dataset_accepts_running_feed(has_trigger):
    """Steps: a feed without ids sends a day, which the nightly file replaces. Without the trigger, the feed has an event
    of the next day too. Back up and restore the dataset, and send the next batch to both.
    """
    with Cluster(1) as cluster:
        cluster.run_checked_command("dataset", "put", "ads")
        for timestamp in ["2026-11-01T17:00:00Z", *([] if has_trigger else ["2026-11-02T00:05:00Z"])]:
            assert send_event(cluster, "ads", timestamp)[0] == 200
        path = cluster.write_file("day.csv", f"{HEADER}ana,2026-11-01T17:00:00Z,click\n")
        range_options = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02"]
        cluster.run_checked_command("load", "ads", path, *range_options, "--yes")
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        cluster.run_checked_command("restore", "copy", cluster.directory / "backup")
        assert send_event(cluster, "ads", "2026-11-02T09:00:00Z")[0] == 200
        status, reply = send_event(cluster, "copy", "2026-11-02T09:00:00Z")
        if status != 200:
            pytest.fail(f"expected status 200 as in the source, actual {status}: {reply}")
