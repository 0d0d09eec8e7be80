"""Measures, hours and first times, against a real node."""

import statistics
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from fractions import Fraction

import pandas as pd
import pytest

from userseq import Client, Count, Event, Funnel, RequestError

START = datetime(2026, 10, 25, tzinfo=UTC)


def load_events(client: Client, dataset: str, rows: list[tuple[str, int, str, Decimal | None]]) -> None:
    """Each row is a user, the minutes after `START`, an event type and a revenue."""
    frame = pd.DataFrame(rows, columns=["user_id", "timestamp", "event_type", "revenue"])
    client.load(dataset, frame.assign(timestamp=[START + timedelta(minutes=row[1]) for row in rows]))


def test_the_variance_is_exact_for_large_and_close_sums(client: Client, dataset: str) -> None:
    values = {"ana": ["9000000000.25", "1"], "ben": ["9000000000.5"], "cho": ["9000000003", "-0.000001"]}
    rows = [
        (user, index, "purchase", Decimal(text)) for user, texts in values.items() for index, text in enumerate(texts)
    ]
    load_events(client, dataset, [*rows, ("ana", 9, "click", None)])
    result = client.query(dataset, Count(measures=["revenue"]))
    sums, measure = [sum(map(Fraction, texts), Fraction()) for texts in values.values()], result.rows[0]["measures"][0]
    assert (measure["count"], Fraction(measure["sum"])) == (5, sum(sums))
    assert Fraction(measure["user_mean"]) == round(statistics.mean(sums), 12)
    assert Fraction(measure["user_variance"]) == round(statistics.variance(sums), 12)
    assert result.to_pandas()["mean_of_revenue"].tolist() == [pytest.approx(float(sum(sums) / 5))]
    assert (
        client.query(dataset, Count(Event("click"), measures=["revenue"])).to_arrow()["mean_of_revenue"].null_count == 1
    )
    with pytest.raises(RequestError, match="listed twice"):
        client.query(dataset, Count(measures=["revenue", "revenue"]))


def test_a_repeated_local_hour_is_two_periods(client: Client, dataset: str) -> None:
    load_events(client, dataset, [("ana", 30, "click", Decimal(1)), ("ana", 90, "click", None)])
    result = client.query(dataset, Count(interval="hour", timezone="Europe/Berlin"))
    assert [row["period"] for row in result.rows] == ["2026-10-25T02:00:00+02:00", "2026-10-25T02:00:00+01:00"]
    assert [time.astimezone(UTC) for time in result.to_arrow()["period"].to_pylist()] == [
        START,
        START + timedelta(hours=1),
    ]


def test_a_funnel_starts_from_the_first_time_ever(client: Client, dataset: str) -> None:
    clicks = [("ana", -1), ("ana", 1), ("ben", 1), ("ben", 100), ("cho", 100)]
    purchases = [(user, 101, "purchase", Decimal(1)) for user in ("ana", "ben", "cho")]
    load_events(client, dataset, [*((user, minutes, "click", None) for user, minutes in clicks), *purchases])
    funnel = Funnel([Event("click"), Event("purchase")], window="10m", from_=START, first_time=True)
    assert client.query(dataset, funnel).rows[0]["users"] == [2, 1]
