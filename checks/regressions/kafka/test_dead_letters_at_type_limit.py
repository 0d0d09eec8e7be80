"""Messages that exceed the limit on event types go to the dead-letter topic without stalling the valid ones."""

import subprocess

import pytest

from support.harness import Cluster
from support.kafka_broker import KafkaBroker, build_consume_command, count_events

TYPE_LIMIT, MESSAGE_COUNT, INVALID_COUNT, TIMEOUT_SECONDS = 10_000, 20_000, 200, 30
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="each refused half of a batch waits for a snapshot")


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_consumer_keeps_up_at_type_limit(has_trigger):
    """The trigger is that 1% of the messages have a new event type, instead of an invalid timestamp."""

    def build_message(index):
        message = {"user_id": index, "timestamp": 1_790_000_000, "event_type": "type_0", "event_id": f"m{index}"}
        invalid_field = {"event_type": f"new_{index}"} if has_trigger else {"timestamp": "never"}
        return message if index % (MESSAGE_COUNT // INVALID_COUNT) else message | invalid_field

    with Cluster(1, node_options=["--memory-limit", "2GB"]) as cluster, KafkaBroker({"events": 1, "dead": 1}) as broker:
        rows = "".join(f"{index},1790000000,type_{index},{index}\n" for index in range(TYPE_LIMIT))
        path = cluster.write_file("events.csv", f"user_id,timestamp,event_type,event_id\n{rows}")
        cluster.run_checked_command("load", "ads", path)
        for start in range(0, MESSAGE_COUNT, 1000):
            broker.append_messages("events", 0, [build_message(index) for index in range(start, start + 1000)])
        command = build_consume_command(cluster, broker.address, "--until-end", "--dead-letter-topic", "dead")
        try:
            subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS, check=True)
        except subprocess.TimeoutExpired:
            event_count = count_events(cluster) - TYPE_LIMIT
            pytest.fail(f"{event_count} of {MESSAGE_COUNT} messages were committed in {TIMEOUT_SECONDS} s")
        assert count_events(cluster) == TYPE_LIMIT + MESSAGE_COUNT - INVALID_COUNT
        assert len(broker.list_messages("dead")) == INVALID_COUNT
