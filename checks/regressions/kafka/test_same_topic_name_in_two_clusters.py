"""Different messages of two Kafka clusters with one topic name each count, under two `--source` names."""

import pytest

from support.kafka_broker import KafkaBroker, consume_until_end, count_events

CLICK = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "click"}


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("has_topic_ids", [True, False])
def test_messages_with_equal_offsets_and_other_values_each_count(cluster, has_trigger, has_topic_ids):
    """Steps: consume one click without an id from each of two clusters. They share a user and a date, but no region.

    The trigger is that both have partition 0 and offset 0. Without it, the second is in partition 1. Each topic is
    read twice, under two names.
    """
    cluster.run_checked_command("dataset", "put", "ads", "region=string", "--append")
    for region, partition, topic_id in [("europe", 0, 1001), ("america", 0 if has_trigger else 1, 1002)]:
        with KafkaBroker({"events": 2}, topic_id=topic_id if has_topic_ids else None) as broker:
            broker.append_messages("events", partition, [CLICK | {"region": region}])
            for source in [region, f"{region}-again"]:
                consume_until_end(cluster, broker.address, "--source", source).check_returncode()
    if (event_count := count_events(cluster)) != 2:
        pytest.fail(f"expected 2 events, of the regions europe and america, found {event_count}")
