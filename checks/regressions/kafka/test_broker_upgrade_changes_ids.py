"""A Kafka offset adds nothing under another consumer name, also after its topic has gained an id."""

import pytest

from support.kafka_broker import KafkaBroker, consume_until_end, count_events

MESSAGE_COUNT = 100
OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="A generated id includes the topic id only if there is one"
)


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_offsets_add_nothing_after_topic_gains_id(cluster, has_trigger):
    """Steps: consume a topic of messages without ids, and then again under another name.

    Trigger: the brokers are upgraded to Kafka 2.8 or later in between, which gives the topic an id.
    """
    cluster.run_checked_command("dataset", "put", "ads")
    rows = [
        {"user_id": f"user{index}", "timestamp": "2026-11-01", "event_type": "click"} for index in range(MESSAGE_COUNT)
    ]
    with KafkaBroker({"events": 1}, topic_id=None if has_trigger else 1001) as broker:
        broker.append_messages("events", 0, rows)
        consume_until_end(cluster, broker.address, "--source", "first").check_returncode()
        broker.topic_id = 1001
        consume_until_end(cluster, broker.address, "--source", "second").check_returncode()
    if (event_count := count_events(cluster)) != MESSAGE_COUNT:
        pytest.fail(f"expected {MESSAGE_COUNT} events, found {event_count}")
