"""A producer stores the times that a load of the same row stores, so the two copies are one event."""

from datetime import UTC, datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest
from userseq import Client


def check_single_event(client, event, frame):
    with client.create_producer("ads") as producer:
        producer.send(event)
    client.load("ads", frame)
    events = client.read_events("ads").to_pylist()
    if len(events) != 1:
        pytest.fail(f"expected one event, actual {events}")


@pytest.mark.parametrize("rounding", ["round", "truncate"])
def test_producer_follows_timestamp_rounding(cluster, rounding):
    """The trigger is `round`, which a dataset also infers from a first timestamp such as `time.time()`."""
    timestamp = pd.Timestamp("2026-11-01T10:00:00.123456789Z")
    event = {"user_id": "ana", "timestamp": timestamp, "event_type": "purchase", "event_id": "order-1"}
    with Client(cluster.urls) as client:
        client.put_dataset("ads", {})
        client.update_parse_settings("ads", {"timestamp_rounding": rounding})
        check_single_event(client, event, pd.DataFrame([event]))


@pytest.mark.parametrize("has_trigger", [True, False])
def test_producer_converts_times_in_key_value_lists(cluster, has_trigger):
    """The trigger is a `datetime` in a key-value list instead of in a dictionary."""
    order_time = datetime(2026, 11, 1, 9, tzinfo=UTC)
    parameters = [{"key": "ordered_at", "value": order_time}] if has_trigger else {"ordered_at": order_time}
    event = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "purchase", "params": parameters}
    with Client(cluster.urls) as client:
        client.put_dataset("ads", {"params.ordered_at": "string"}, key="params.ordered_at")
        check_single_event(client, event, pa.Table.from_pylist([event]))


@pytest.mark.parametrize("rounding", ["round", "truncate"])
@pytest.mark.parametrize("column", ["timestamp", "Time Stamp"])
@pytest.mark.parametrize(
    "timestamp",
    [
        np.datetime64("2026-11-01T10:00:00.999999500"),
        np.datetime64("1969-11-01T10:00:00.000000700"),
        pd.Timestamp("2026-11-01T00:00:00.000000900"),
        pd.Timestamp("2026-11-01T10:00:00.123456789+05:30"),
    ],
    ids=str,
)
def test_producer_rounds_only_the_time_of_the_event(cluster, timestamp, column, rounding):
    """A property keeps whole microseconds under either setting."""
    event = {"user_id": "ana", column: timestamp, "event_type": "purchase", "ordered_at": timestamp}
    with Client(cluster.urls) as client:
        client.put_dataset("ads", {"ordered_at": "string"}, key="ordered_at")
        client.update_parse_settings("ads", {"timestamp_rounding": rounding})
        check_single_event(client, event, pd.DataFrame([event]))
