"""A range that starts at the time with which an event was written includes that event."""

import pytest

from support.harness import Cluster

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the dataset does not record that it dropped digits")


@pytest.mark.parametrize("nanoseconds", [pytest.param("400", marks=OPEN_BUG), "600"])
def test_range_includes_event_at_its_start(nanoseconds):
    """The trigger is a remainder below half a microsecond, from which a dataset infers no `timestamp_rounding`."""
    timestamp = f"2026-11-01T00:00:00.000001{nanoseconds}Z"
    with Cluster(1) as cluster:
        path = cluster.write_file("events.csv", f"user_id,timestamp,event_type\nana,{timestamp},click\n")
        cluster.run_checked_command("load", "ads", path)
        status, reply = cluster.request("POST", "/v1/datasets/ads/query", {"type": "count", "from": timestamp})
        assert status == 200, reply
        if [row["events"] for row in reply["rows"]] != [1]:
            pytest.fail(f"expected 1 event, actual {reply['rows']}")
