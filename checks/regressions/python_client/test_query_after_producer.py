"""A query sees the events that a producer of its client has flushed."""

import pyarrow as pa
import pytest
from userseq import Client, Count

ROUND_COUNT = 10


@pytest.mark.parametrize("has_trigger", [True, False])
def test_query_sees_flushed_events(cluster, has_trigger):
    """The trigger is a producer instead of `Client.ingest`."""
    with Client(cluster.urls) as client:
        client.put_dataset("ads", {})
        for expected_count in range(1, ROUND_COUNT + 1):
            event = {"user_id": expected_count, "timestamp": "2026-11-01T10:00:00Z", "event_type": "view"}
            if has_trigger:
                with client.create_producer("ads") as producer:
                    producer.send(event)
            else:
                client.ingest("ads", pa.Table.from_pylist([event]))
            event_count = sum(row["events"] for row in client.query("ads", Count()).rows)
            if event_count != expected_count:
                pytest.fail(f"expected {expected_count} events, actual {event_count}")
