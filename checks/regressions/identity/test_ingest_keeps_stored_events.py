"""`ingest FILE` adds the events that `load` would add, and changes no stored one."""

import json

import pytest

from support.harness import Cluster
from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,event_id,auction,page\n"
CLICK = "ana,2026-11-01T10:00:00Z,click"


def write_clicks(cluster, command, *rows):
    """Each of `rows` has an `event_id`, an `auction` and a `page`."""
    path = cluster.write_file("clicks.csv", HEADER + "".join(f"{CLICK},{row}\n" for row in rows))
    return cluster.run_command(command, "ads", path, "--format", "json")


def list_pages(cluster):
    rows = cluster.query("ads", {"type": "timeline", "user_id": "ana"})[1]["rows"]
    return sorted(row["properties"]["page"] for row in rows)


def create_dataset(cluster):
    cluster.run_checked_command("dataset", "put", "ads", "auction=string", "page=string", "--key", "auction")


@pytest.mark.parametrize("first_command", ["ingest", "load"])
def test_first_copy_of_event_wins_also_after_restart(first_command):
    with Cluster(1) as cluster:
        create_dataset(cluster)
        assert write_clicks(cluster, first_command, "e1,,/old-id", ",a1,/old-key").returncode == 0
        result = write_clicks(cluster, "ingest", "e1,,/new-id", ",a1,/new-key", ",,/no-id", "e2,,/first", "e2,,/second")
        assert "2 rows were dropped because their events are stored" in result.stderr, result.stderr
        assert json.loads(result.stdout)["conflict_count"] == 1
        expected_pages = ["/first", "/no-id", "/old-id", "/old-key"]
        assert list_pages(cluster) == expected_pages
        cluster.stop()
        cluster.start()
        count_events(cluster)
        assert list_pages(cluster) == expected_pages


@pytest.mark.parametrize("command", ["ingest", "load"])
def test_file_with_key_and_id_of_one_stored_event_in_two_rows_is_refused(cluster, command):
    create_dataset(cluster)
    assert write_clicks(cluster, command, "e1,a1,/old").returncode == 0
    assert "would count twice" in write_clicks(cluster, command, ",a1,/by-key", "e1,,/by-id").stderr
    assert list_pages(cluster) == ["/old"]


def test_load_cannot_both_keep_and_replace_events(cluster):
    create_dataset(cluster)
    body = {"keep_stored_events": True, "replace": {"from": "2026-11-01", "to": "2026-11-02"}}
    status, reply = cluster.request("POST", "/v1/datasets/ads/loads", body)
    assert (status, reply["error"]["message"]) == (400, "keep_stored_events excludes replace")
