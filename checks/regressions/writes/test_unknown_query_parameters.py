"""A write refuses a query parameter that it does not know, as a query and an export do."""

import pytest

EVENTS_CSV = "user_id,timestamp,event_type,event_id\nana,2026-11-01 10:00,click,1\n"


def query_events(cluster, sequence):
    body = {"sql": "SELECT timestamp::text FROM ads", "variables": {"min_snapshot": str(sequence)}}
    return [timestamp for [timestamp] in cluster.request("POST", "/v1/sql", body)[1]["rows"]]


def test_batch_applies_or_refuses_time_zone(cluster):
    """The parse settings are query parameters named like their options, but `--timezone` is none of them."""
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    path = "/v1/datasets/ads/events?timezone=Asia/Tokyo"
    status, reply = cluster.request("POST", path, EVENTS_CSV, {"Content-Type": "text/csv"})
    if status != 400 and (timestamps := query_events(cluster, reply["sequence"])) != ["2026-11-01 01:00:00+00"]:
        pytest.fail(f"{path}: expected status 400 or 01:00 UTC, actual {timestamps}")


def test_deletion_refuses_dry_run(cluster):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    path = "/v1/datasets/ads/deletions?dry_run=true"
    status, reply = cluster.request("POST", path, {"from": "2026-11-01"})
    if status != 400 and not query_events(cluster, reply["sequence"]):
        pytest.fail(f"{path}: expected status 400, actual {status}, and the events are deleted")
