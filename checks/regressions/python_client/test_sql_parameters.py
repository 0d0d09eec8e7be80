"""The parameters of `Client.sql` keep their values and types, or are refused."""

import contextlib
from datetime import UTC, datetime
from decimal import Decimal
from zoneinfo import ZoneInfo

import pyarrow as pa
import pytest
import userseq

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a datetime is sent as untyped text")
EVENTS_CSV = "user_id,timestamp,event_type,event_id,cents\nana,2026-11-01,purchase,1,1999\n"


@pytest.fixture
def client(cluster):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))
    with userseq.Client(cluster.urls) as client:
        yield client


@pytest.mark.parametrize("divisor", [Decimal(100), Decimal("100.0"), 100.0])
def test_division_by_decimal_keeps_fraction(client, divisor):
    """The trigger is a `Decimal` without places. With psycopg, it gives 19.99."""
    quotient = client.sql("SELECT cents / $1 FROM ads", [divisor])[0][0].as_py()
    if quotient != pytest.approx(19.99):
        pytest.fail(f"1999 / {divisor!r}: expected 19.99, actual {quotient}")


@pytest.mark.parametrize(
    "parameters",
    [
        "ana",
        {"user_id": "ana"},
        ["ana"],
    ],
)
def test_parameters_are_used_or_refused(client, parameters):
    """The trigger is a string, as `("ana")` is, or a mapping. psycopg refuses both."""
    with contextlib.suppress(TypeError, userseq.RequestError):
        event_count = client.sql("SELECT count(*) FROM ads WHERE user_id = $1", parameters)[0][0].as_py()
        if event_count != 1:
            pytest.fail(f"events for the parameters {parameters!r}: expected 1 or an error, actual {event_count}")


@pytest.mark.parametrize("zone", [pytest.param(ZoneInfo("Asia/Tokyo"), marks=OPEN_BUG), UTC])
def test_equal_datetimes_select_equal_rows(client, zone):
    """The trigger is the same instant in another zone, whose offset is dropped beside a `timestamp` without one."""
    start = datetime(2026, 10, 31, 20, tzinfo=UTC).astimezone(zone)
    event_count = client.sql("SELECT count(*) FROM ads WHERE timestamp AT TIME ZONE 'UTC' >= $1", [start])[0][0].as_py()
    if event_count != 1:
        pytest.fail(f"events since {start}: expected 1, actual {event_count}")


@pytest.mark.parametrize("cast", [pytest.param("", marks=OPEN_BUG), "::timestamptz"])
def test_datetime_matches_time_in_property(client, cast):
    """The trigger is the absence of a cast, which psycopg does not need. The two texts end in `Z` and `+00:00`."""
    time = datetime(2026, 3, 1, 10, tzinfo=UTC)
    client.load("crm", pa.table({"user_id": [1], "timestamp": [time], "event_type": ["signup"], "paid_at": [time]}))
    event_count = client.sql(f"SELECT count(*) FROM crm WHERE paid_at{cast} = $1", [time])[0][0].as_py()
    if event_count != 1:
        pytest.fail(f"events with paid_at = {time}: expected 1, actual {event_count}")


def test_local_midnight_excludes_earlier_date(client):
    """In UTC, this time is on the day of the event."""
    start = datetime(2026, 11, 2, tzinfo=ZoneInfo("Europe/Paris"))
    assert client.sql("SELECT count(*) FROM ads WHERE timestamp::date >= $1", [start])[0][0].as_py() == 0
