"""`erase --users-file` refuses an id that a load refuses for its lost digits."""

import pytest

from support.kafka_broker import count_events

USER_ID = "123456789012"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_id_with_spreadsheet_exponent_is_refused(cluster, has_trigger):
    """Steps: erase a list that a spreadsheet has saved. Without the trigger, pandas has saved it as floats."""
    events = f"user_id,timestamp,event_type\n{USER_ID},2026-11-01,click\n"
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", events))
    path = cluster.write_file("users.txt", "1.23457E+11\n" if has_trigger else f"{USER_ID}.0\n")
    result = cluster.run_command("erase", "ads", "--users-file", path, "--yes")
    if result.returncode == 0 and count_events(cluster):
        pytest.fail(f"expected a refusal, found {result.stdout!r} and the user's event")
