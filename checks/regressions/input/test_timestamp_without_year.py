"""A timestamp without a year is an error."""

import pytest


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("date", ["Nov 13", "13 Nov"])
def test_hour_is_not_read_as_year(cluster, date, has_trigger):
    """Steps: load a timestamp in the form of syslog. Without the trigger, its minute is no valid hour."""
    timestamp = f"{date} 09:15:00" if has_trigger else f"{date} 09:45:00"
    path = cluster.write_file("events.csv", f"user_id,timestamp,event_type\nana,{timestamp},click\n")
    if cluster.run_command("load", "ads", path).returncode == 0:
        [row] = cluster.query("ads", {"type": "timeline", "user_id": "ana"})[1]["rows"]
        pytest.fail(f"expected an error for {timestamp!r}, found an event at {row['timestamp']}")


def test_minutes_of_offset_are_not_ignored(cluster):
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-13 09:30:00 +05 30,click\n")
    result = cluster.run_command("load", "ads", path)
    assert result.returncode == 1 and "+05 30" in result.stderr
