"""A message without an `event_id` is identified by its topic, partition and offset."""

import json

import pytest

from support.kafka_broker import KafkaBroker, consume_until_end, count_events

CLICK = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "click"}


def test_identical_messages_each_count_once_under_any_source_name_and_batching(cluster):
    cluster.run_checked_command("dataset", "put", "ads")
    with KafkaBroker({"events": 2, "invalid": 1}) as broker:
        for messages in [[CLICK], [CLICK, {}, CLICK], [CLICK | {"timestamp": "bad"}, CLICK]]:
            for partition in range(2):
                broker.append_messages("events", partition, messages)
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        assert count_events(cluster) == 8
        result = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid", "--source", "other")
        assert json.loads(result.stdout)["event_count"] == 8
        assert count_events(cluster) == 8


@pytest.mark.parametrize(("declaration", "expected_count"), [(["--key", "auction"], 2001), (["--append"], 4001)])
def test_overlap_with_load_stops_consumer_until_declaration(cluster, declaration, expected_count):
    messages = [CLICK | {"auction": index} for index in range(2001)]
    path = cluster.write_file("history.ndjson", "".join(json.dumps(message) + "\n" for message in messages[:-1]))
    cluster.run_checked_command("load", "ads", path)
    with KafkaBroker({"events": 1, "invalid": 1}) as broker:
        broker.append_messages("events", 0, messages)
        result = consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid")
        assert result.returncode == 1 and declaration[0] in result.stderr, result.stderr
        assert count_events(cluster) == 2000
        cluster.run_checked_command("dataset", "put", "ads", *declaration)
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        assert (count_events(cluster), broker.list_messages("invalid")) == (expected_count, [])
