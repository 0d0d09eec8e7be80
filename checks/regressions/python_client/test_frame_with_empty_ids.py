"""A frame whose missing `event_id` values are empty strings has the same generated ids in every load."""

import pyarrow as pa
import pytest
from userseq import Client, Count

ROW_COUNT = 1000


@pytest.mark.parametrize("missing_id", ["", "NULL", "undefined", None])
def test_repeated_frame_adds_no_events(cluster, missing_id):
    """The trigger is a `missing_id` that only the node reads as null. The two frames differ only in their chunks."""
    frame = pa.table(
        {
            "user_id": range(ROW_COUNT),
            "timestamp": ["2026-11-01T10:00:00Z"] * ROW_COUNT,
            "event_type": ["view"] * ROW_COUNT,
            "event_id": [f"e{index}" if index % 2 else missing_id for index in range(ROW_COUNT)],
        }
    )
    chunked_frame = pa.concat_tables([frame.slice(0, ROW_COUNT // 2), frame.slice(ROW_COUNT // 2)])
    assert chunked_frame.equals(frame)
    with Client(cluster.urls) as client:
        client.load("ads", frame, append=True)
        client.load("ads", chunked_frame)
        event_count = client.query("ads", Count()).rows[0]["events"]
    if event_count != ROW_COUNT:
        pytest.fail(f"expected {ROW_COUNT} events, actual {event_count}")
