"""A timestamp without a year is an error, also if it has an offset."""

import pytest


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("time", ["09:15:00+01:00", "09:15:00-05:00"])
def test_hour_is_not_read_as_year(cluster, time, has_trigger):
    """Steps: load a timestamp without a year. Without the trigger, its time is `09:15:00`."""
    timestamp = f"Nov 13 {time if has_trigger else '09:15:00'}"
    path = cluster.write_file("events.csv", f"user_id,timestamp,event_type\nana,{timestamp},click\n")
    if cluster.run_command("load", "ads", path).returncode == 0:
        [row] = cluster.query("ads", {"type": "timeline", "user_id": "ana"})[1]["rows"]
        pytest.fail(f"expected an error for {timestamp!r}, found an event at {row['timestamp']}")
