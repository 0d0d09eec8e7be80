"""A producer stores the times that a load of the same row stores, so the two copies are one event."""

from datetime import UTC, datetime

import pandas as pd
import pyarrow as pa
import pytest
from userseq import Client

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the producer formats the time unlike a node")


def check_single_event(client, event, frame):
    with client.create_producer("ads") as producer:
        producer.send(event)
    client.load("ads", frame)
    events = client.read_events("ads").to_pylist()
    if len(events) != 1:
        pytest.fail(f"expected one event, actual {events}")


@pytest.mark.parametrize("rounding", [pytest.param("round", marks=OPEN_BUG), "truncate"])
def test_producer_follows_timestamp_rounding(cluster, rounding):
    """The trigger is `round`, which a dataset also infers from a first timestamp such as `time.time()`."""
    timestamp = pd.Timestamp("2026-11-01T10:00:00.123456789Z")
    event = {"user_id": "ana", "timestamp": timestamp, "event_type": "purchase", "event_id": "order-1"}
    with Client(cluster.urls) as client:
        client.put_dataset("ads", {})
        client.update_parse_settings("ads", {"timestamp_rounding": rounding})
        check_single_event(client, event, pd.DataFrame([event]))


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_producer_converts_times_in_key_value_lists(cluster, has_trigger):
    """The trigger is a `datetime` in a key-value list instead of in a dictionary."""
    order_time = datetime(2026, 11, 1, 9, tzinfo=UTC)
    parameters = [{"key": "ordered_at", "value": order_time}] if has_trigger else {"ordered_at": order_time}
    event = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "purchase", "params": parameters}
    with Client(cluster.urls) as client:
        client.put_dataset("ads", {"params.ordered_at": "string"}, key="params.ordered_at")
        check_single_event(client, event, pa.Table.from_pylist([event]))
