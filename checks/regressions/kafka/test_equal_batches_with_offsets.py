"""Batches that advance `Userseq-Offsets` over different offsets hold different messages."""

import json

import pytest

from support.kafka_broker import count_events

BATCH_COUNT = 3
MESSAGE = b'{"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "impression"}'


@pytest.mark.parametrize("has_trigger", [True, False])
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


def send_message(cluster, source=None, partition=0):
    headers = {"Content-Type": "application/x-ndjson"}
    if source:
        partitions = [{"partition": partition, "from": None, "to": 1}]
        headers["Userseq-Offsets"] = json.dumps({"source": source, "partitions": partitions})
    return cluster.request("POST", "/v1/datasets/ads/events", MESSAGE, headers)[0]


def test_equal_messages_of_other_partitions_and_sources_each_count(cluster):
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    positions = [("stream", 0), ("stream", 1), ("other", 0), ("stream", 0)]
    assert [send_message(cluster, *position) for position in positions] == [200, 200, 200, 409]
    assert count_events(cluster) == 3


@pytest.mark.parametrize("sources", [(None, "stream"), ("stream", None)])
def test_batch_with_and_without_offsets_counts_once(cluster, sources):
    """Release 0.5.0 gave a batch with offsets the ids that one without has."""
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    cluster.declare_append("ads")
    assert [send_message(cluster, source) for source in sources] == [200, 200]
    assert count_events(cluster) == 1
