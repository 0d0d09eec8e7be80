"""All columns of an event come from the one row of a lookup table that its key matches."""

import json

import pytest

# The event's value, and the keys of the table's three rows. The third gives the table a marker column.
CASES = {"float": ("120.0", ['"120.0"', "120", "130.0"]), "spaces": (" red", ['" red"', "red", " blue"])}


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("case", CASES)
def test_null_cell_of_exact_key_stays_null(cluster, case, has_trigger):
    """Steps: put a table in which the row with exactly the event's spelling has no channel, and a similar key has one.

    Without the trigger, the exact row has a channel too.
    """
    campaign, keys = CASES[case]
    event = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "click", "campaign": campaign}
    cluster.run_checked_command("load", "ads", cluster.write_file("events.ndjson", json.dumps(event)))
    channel = None if has_trigger else "video"
    content = f"campaign,channel,budget\n{keys[0]},{channel or ''},1\n{keys[1]},search,2\n{keys[2]},social,3\n"
    path = cluster.write_file("campaigns.csv", content)
    cluster.run_checked_command("table", "put", "ads", "campaigns", path, "--key", "campaign")
    [row] = cluster.query("ads", {"type": "count", "breakdown": ["campaigns.channel", "campaigns.budget"]})[1]["rows"]
    if row["group"] != [channel, 1]:
        pytest.fail(f"expected the channel and the budget {[channel, 1]}, found {row['group']}")
