"""Python values in conditions, erasures and results."""

import contextlib

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
import userseq

from support.harness import Cluster


def test_datetime_condition_matches_loaded_value():
    """A `datetime` condition matches the loaded value."""
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben", "cho", "dan"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "click",
            "signup_date": pd.to_datetime(["2026-03-01", "2026-03-02"] * 2),
            "signup_time": pd.to_datetime(["2026-03-01 10:00", "2026-03-02 10:00"] * 2, utc=True),
        }
    )
    dates, times = events["signup_date"], events["signup_time"]
    date_property, time_property = userseq.Property("signup_date"), userseq.Property("signup_time")
    tests = [
        (date_property.ge, dates.min(), 4),
        (date_property.is_in, dates.unique(), 4),
        (time_property.eq, times[0], 2),
        (time_property.le, times.max(), 4),
    ]
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        problems = []
        for build_condition, value, expected_count in tests:
            try:
                condition = build_condition(value)
                event_count = client.query("ads", userseq.Count(userseq.Event(where=[condition]))).rows[0]["events"]
            except (TypeError, ValueError, userseq.RequestError):
                continue
            if event_count != expected_count:
                problems.append(f"{condition.property} {condition.op}: {event_count} events, expected {expected_count}")
        assert not problems, "; ".join(problems)


def test_erase_events_refuses_nan_bound():
    """`erase_events` refuses a NaN bound.

    Steps: a job erases the clicks of the days in a frame of corrections, with `start=days.min()` and `end=days.max()`,
    where `days = frame["timestamp"].dt.date`. One night the frame is empty, so pandas gives NaN for both.
    """
    timestamps = pd.date_range("2026-11-01 10:00", periods=30, freq="D")
    events = pd.DataFrame({"user_id": "ana", "timestamp": timestamps, "event_type": "click"})
    days = events[:0]["timestamp"].dt.date
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        try:
            client.erase_events("ads", userseq.Event("click"), start=days.min(), end=days.max())
        except (TypeError, ValueError, userseq.RequestError):
            pass
        event_count, expected_count = client.query("ads", userseq.Count()).rows[0]["events"], 30
        assert event_count == expected_count, (
            f"start={days.min()}, end={days.max()}: {event_count} events remain, expected {expected_count}"
        )


def test_erase_users_with_one_column_frame_erases_or_raises():
    """`erase_users` with a one-column frame erases or raises."""
    events = pd.DataFrame(
        {"user_id": ["ana", "ben"], "timestamp": pd.Timestamp("2026-11-01 10:00"), "event_type": "click"}
    )
    requests = pd.DataFrame({"user_id": ["ana"]})
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        try:
            sequence = client.erase_users("ads", requests)
        except (TypeError, ValueError, userseq.RequestError):
            return
        user_ids = [row["user_id"] for row in client.query("ads", userseq.Users()).rows]
        assert user_ids == ["ben"], (
            f"erase_users returned sequence {sequence}, and the users are {user_ids}, expected ['ben']"
        )


def test_erase_users_refuses_frame_with_range_index_of_ids(cluster):
    """`erase_users` refuses a frame with a range index of ids.

    Steps:
    1. Load one event for each of the users 1, 2, 501 and 907.
    2. Call `erase_users` with a frame of the users 501 and 907 that has the index `user_id` and the column
       `ticket_count`, with the values 1 and 2. From pandas 3, `set_index` makes a `RangeIndex` of evenly spaced
       integers, so of any two.
    """
    client = userseq.Client(cluster.urls)
    events = {"user_id": [1, 2, 501, 907], "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
    client.load("ads", pd.DataFrame(events))
    rows = [(501, 1), (907, 2), *[]]
    requests = pd.DataFrame(rows, columns=["user_id", "ticket_count"]).set_index("user_id")
    with contextlib.suppress(TypeError, ValueError):
        client.erase_users("ads", requests)
    user_ids = sorted(client.read_events("ads")["user_id"].to_pylist())
    assert {"1", "2"} <= set(user_ids), f"after an erasure of the users 501 and 907, the dataset has {user_ids}"


def test_float32_condition_matches_loaded_value():
    """A float32 condition matches the loaded value."""
    events = pd.DataFrame(
        {
            "user_id": ["ana"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "purchase",
            "price": np.array([19.99], dtype="float32"),
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        try:
            matcher = userseq.Event(where=[userseq.Property("price").is_in(events["price"].unique())])
            event_count = client.query("ads", userseq.Count(matcher)).rows[0]["events"]
        except (TypeError, ValueError, userseq.RequestError):
            return
        assert event_count == 1, f"the condition matches {event_count} events, expected 1"


def test_sample_converts_to_pandas_or_raises_value_error():
    """A sample converts to pandas or raises a value error."""
    events = pd.DataFrame({"user_id": ["ana"], "timestamp": pd.Timestamp("2026-11-01 10:00"), "event_type": "click"})
    sample = userseq.Sample("/users/0", rows=[{}])
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        result = client.query("ads", userseq.Funnel([userseq.Event("click"), userseq.Event("click")], sample=sample))
        try:
            frame = result.to_pandas()
        except KeyError as error:
            pytest.fail(f"to_pandas raised {error!r}")
        except (ValueError, userseq.UserseqError):
            return
        assert list(frame["user_id"]) == ["ana"], f"the frame is {frame}, expected the user ana"


def test_large_whole_variance_converts_to_frame():
    """A large whole variance converts to a frame.

    Steps: two users spend 10 and 200 dollars, stored as `revenue_micros`. `Count(measures=["revenue_micros"])` gives
    the `user_variance` 18050000000000000. One such group fails the whole table, and micros make small groups whole.
    """
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "purchase",
            "revenue_micros": [10_000_000, 200_000_000],
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        result = client.query("ads", userseq.Count(measures=["revenue_micros"]))
        try:
            variance = result.to_pandas()["user_variance_of_revenue_micros"][0]
        except pa.ArrowInvalid as error:
            pytest.fail(f"to_pandas raised {error!r}")
        assert variance == events["revenue_micros"].var(), f"the variance is {variance}"


def test_year_one_converts_to_frame():
    """The year one converts to a frame.

    Steps: a producer sends the zero time of Go or .NET, which is a valid timestamp. A count by day in America/New_York
    has no `from`.
    """
    events = pa.table(
        {
            "user_id": ["ana", "ben"],
            "timestamp": ["0001-01-01T00:00:00Z", "2026-11-01T12:00:00Z"],
            "event_type": ["click", "click"],
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        query = userseq.Count(interval="day", timezone="America/New_York")
        result = client.query("ads", query)
        try:
            row_count = len(result.to_pandas())
        except ValueError as error:
            pytest.fail(f"to_pandas raised {error!r}")
        assert row_count == 2, f"the table has {row_count} rows, expected 2"
