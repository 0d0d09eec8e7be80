"""A range that starts at the time with which an event was written includes that event."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.harness import Cluster, get_binary_path


@pytest.mark.parametrize("nanoseconds", ["400", "600"])
def test_range_includes_event_at_its_start(nanoseconds):
    """The trigger is a remainder below half a microsecond, which either `timestamp_rounding` drops."""
    timestamp = f"2026-11-01T00:00:00.000001{nanoseconds}Z"
    with Cluster(1) as cluster:
        path = cluster.write_file("events.csv", f"user_id,timestamp,event_type\nana,{timestamp},click\n")
        cluster.run_checked_command("load", "ads", path)
        status, reply = cluster.request("POST", "/v1/datasets/ads/query", {"type": "count", "from": timestamp})
        assert status == 200, reply
        if [row["events"] for row in reply["rows"]] != [1]:
            pytest.fail(f"expected 1 event, actual {reply['rows']}")


BOUND = "2026-11-01T00:00:00.000001400Z"


def count_later_events(cluster):
    status, reply = cluster.request("POST", "/v1/datasets/ads/query", {"type": "count", "from": BOUND})
    assert status == 200, reply
    return sum(row["events"] for row in reply["rows"])


@pytest.mark.parametrize("spelling", ["text", "integer", "fraction", "timestamp"])
@pytest.mark.parametrize(("nanoseconds", "expected_count"), [(1400, 1), (1000, 0)])
def test_only_dropped_digits_shorten_bound(cluster, spelling, nanoseconds, expected_count):
    epoch_nanoseconds = 1793491200 * 10**9 + nanoseconds
    timestamps = {
        "text": [f"2026-11-01T00:00:00.{nanoseconds:09}Z"],
        "integer": [epoch_nanoseconds],
        "fraction": [f"1793491200.{nanoseconds:09}"],
        "timestamp": pa.array([epoch_nanoseconds], pa.timestamp("ns", "UTC")),
    }
    path = cluster.directory / "events.parquet"
    pq.write_table(pa.table({"user_id": ["ana"], "timestamp": timestamps[spelling], "event_type": ["click"]}), path)
    cluster.run_checked_command("load", "ads", path)
    assert count_later_events(cluster) == expected_count


@pytest.mark.releases
@pytest.mark.xfail(raises=pytest.fail.Exception, reason="the release did not record that it dropped digits")
def test_range_includes_event_of_earlier_release():
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        path = cluster.write_file("events.csv", f"user_id,timestamp,event_type\nana,{BOUND},click\n")
        cluster.run_checked_command("load", "ads", path)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        if (event_count := count_later_events(cluster)) != 1:
            pytest.fail(f"expected 1 event, actual {event_count}")
