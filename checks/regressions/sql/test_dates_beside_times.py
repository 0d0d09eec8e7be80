"""A date in a standalone table stays that date."""

import pytest

from support.harness import Cluster

EVENTS_CSV = "user_id,timestamp,event_type,event_id\nana,2025-03-01T02:00:00Z,click,1\n"
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the date is stored as an instant in UTC")


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_date_keeps_its_day(has_trigger):
    """The trigger is a time in another row of the column."""
    content = f"starts,amount\n2025-03-01,1\n2025-03-03{'T10:00:00Z' if has_trigger else ''},2\n"
    with Cluster(1) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
        path = cluster.write_file("flights.csv", content)
        cluster.run_checked_command("table", "put", "ads", "flights", path, "--timezone", "Europe/Paris")
        body = {"sql": "SELECT starts::date FROM flights WHERE amount = 1", "variables": {"timezone": "Europe/Paris"}}
        actual_rows = cluster.request("POST", "/v1/sql", body)[1]["rows"]
    if actual_rows != [["2025-03-01"]]:
        pytest.fail(f"expected [['2025-03-01']], actual {actual_rows}")
