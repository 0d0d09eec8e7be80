"""A topic without ids adds nothing when it is read again, also if release 0.5.0 has generated the ids of its messages."""

import copy

import pytest

from support.harness import Cluster, get_binary_path
from support.kafka_broker import KafkaBroker, count_events

pytestmark = pytest.mark.releases

MESSAGE_COUNT = 100
OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="Only the hours that a dataset had at its upgrade keep the ids of 0.5.0"
)


@pytest.fixture
def broker():
    with KafkaBroker({"events": 1}, topic_id=1001) as broker:
        rows = [
            {"user_id": f"user{index}", "timestamp": "2026-11-01", "event_type": "click"}
            for index in range(MESSAGE_COUNT)
        ]
        broker.append_messages("events", 0, rows)
        yield broker


def upgrade_cluster(cluster):
    cluster.stop()
    cluster.binary_path = get_binary_path()
    cluster.start()


def consume_topic(client, broker, source):
    """Run the `consume` of `client.binary_path`."""
    options = ["--topic", "events", "--source", source, "--until-end"]
    client.run_checked_command("consume", "ads", "--brokers", broker.address, *options)


def check_second_reading(cluster, broker):
    assert count_events(cluster) == MESSAGE_COUNT
    consume_topic(cluster, broker, "second")
    if (event_count := count_events(cluster)) != MESSAGE_COUNT:
        pytest.fail(f"expected {MESSAGE_COUNT} events, found {event_count}")


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_topic_adds_nothing_after_consumer_of_old_release(broker, has_trigger):
    """Trigger: the `consume` of 0.5.0 reads the topic after the upgrade of the node, instead of before it."""
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as cluster:
        cluster.run_checked_command("dataset", "put", "ads")
        old_client = copy.copy(cluster)
        if has_trigger:
            upgrade_cluster(cluster)
        consume_topic(old_client, broker, "first")
        if not has_trigger:
            upgrade_cluster(cluster)
        check_second_reading(cluster, broker)


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_topic_adds_nothing_after_export_of_old_release(broker, has_trigger):
    """Trigger: the export is written before the upgrade of its cluster, instead of after it."""
    with Cluster(1, binary_path=get_binary_path("0.5.0")) as source, Cluster(1) as destination:
        source.run_checked_command("dataset", "put", "ads")
        consume_topic(source, broker, "first")
        assert count_events(source) == MESSAGE_COUNT
        if not has_trigger:
            upgrade_cluster(source)
        source.run_checked_command("export", "ads", source.directory / "export", "--generated-ids")
        destination.run_checked_command("load", "ads", source.directory / "export", "--append")
        check_second_reading(destination, broker)
