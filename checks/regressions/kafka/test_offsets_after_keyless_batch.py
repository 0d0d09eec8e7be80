"""A stored batch without a key or offsets may stand for one equal batch with offsets, but not for all of them."""

import json

import pytest

from support.harness import Cluster, get_binary_path
from support.kafka_broker import count_events

BATCH_COUNT = 4
MESSAGE = b'{"user_id": "ana", "timestamp": "2026-11-01", "event_type": "impression"}'


def send_message(cluster, offset=None):
    headers = {"Content-Type": "application/x-ndjson"}
    if offset is not None:
        partitions = [{"partition": 0, "from": offset or None, "to": offset + 1}]
        headers["Userseq-Offsets"] = json.dumps({"source": "stream", "partitions": partitions})
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", MESSAGE, headers)
    assert status == 200, reply


def check_event_count(cluster):
    if (event_count := count_events(cluster)) < BATCH_COUNT:
        pytest.fail(f"expected an event for each of {BATCH_COUNT} offsets, actual {event_count}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_offsets_count_after_batch_without_offsets(cluster, has_trigger):
    """The trigger is an earlier batch with the same row, and neither a key nor offsets."""
    cluster.run_checked_command("dataset", "put", "ads", "--append")
    if has_trigger:
        send_message(cluster)
    for offset in range(BATCH_COUNT):
        send_message(cluster, offset)
    check_event_count(cluster)


@pytest.mark.releases
def test_offsets_count_after_upgrade():
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        cluster.run_checked_command("dataset", "put", "ads", "--append")
        send_message(cluster, 0)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        for offset in range(1, BATCH_COUNT):
            send_message(cluster, offset)
        check_event_count(cluster)
