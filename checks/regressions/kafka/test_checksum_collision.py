"""Different messages of two topics of one name each count, also if their checksums are equal."""

import pytest

from support.kafka_broker import KafkaBroker, consume_until_end, count_events

MESSAGE_COUNT = 300_000
BATCH_MESSAGE_COUNT = 5000
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="One pair of values in 65,536 has one checksum")


@pytest.mark.extended
@pytest.mark.parametrize(
    ("has_trigger", "has_topic_ids"), [(True, True), (False, True), pytest.param(True, False, marks=OPEN_BUG)]
)
def test_messages_of_two_regions_each_count(cluster, has_trigger, has_topic_ids):
    """Steps: consume a click of each user from each of two clusters, whose topics have different ids or none.

    Trigger: the two clicks of a user have the same offset.
    """
    cluster.run_checked_command("dataset", "put", "ads", "region=string")
    for topic_id, region in enumerate(["eu", "us"], 1):
        with KafkaBroker({"events": 1}, topic_id=topic_id if has_topic_ids else None) as broker:
            partition = broker.topics["events"][0]
            partition.start_offset = partition.end_offset = 0 if has_trigger else topic_id
            click = {"timestamp": "2026-11-01", "event_type": "click", "region": region}
            for start_index in range(0, MESSAGE_COUNT, BATCH_MESSAGE_COUNT):
                indexes = range(start_index, start_index + BATCH_MESSAGE_COUNT)
                broker.append_messages("events", 0, [click | {"user_id": index} for index in indexes])
            assert consume_until_end(cluster, broker.address, "--source", region).returncode == 0
    if (event_count := count_events(cluster)) != 2 * MESSAGE_COUNT:
        pytest.fail(f"expected {2 * MESSAGE_COUNT} events, actual {event_count}")
