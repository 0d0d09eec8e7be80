"""Batches that advance `Userseq-Offsets` over different offsets hold different messages."""

import json

import pytest

from support.kafka_broker import count_events

BATCH_COUNT = 3
MESSAGE = b'{"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "impression"}'
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="generated ids do not depend on the offsets")


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_equal_messages_at_different_offsets_each_count(cluster, has_trigger):
    """The trigger is one batch for each message, instead of one batch for all."""
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    cluster.declare_append("ads")
    batch_size = 1 if has_trigger else BATCH_COUNT
    for offset in range(0, BATCH_COUNT, batch_size):
        partitions = [{"partition": 0, "from": offset or None, "to": offset + batch_size}]
        headers = {
            "Content-Type": "application/x-ndjson",
            "Userseq-Offsets": json.dumps({"source": "stream", "partitions": partitions}),
        }
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", b"\n".join([MESSAGE] * batch_size), headers)
        assert (status, reply["event_count"]) == (200, batch_size), reply
    if (event_count := count_events(cluster)) != BATCH_COUNT:
        pytest.fail(f"expected {BATCH_COUNT} events, actual {event_count}")
