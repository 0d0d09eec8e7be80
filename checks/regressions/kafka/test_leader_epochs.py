"""Leader epochs reveal a truncation that no message shows, and an election without one is no error."""

import copy

import pytest

from support.harness import Cluster
from support.kafka_broker import KafkaBroker, Partition, consume_until_end, count_events


def append_events(broker, user_ids, is_committed=None, partition_index=0):
    events = [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"} for user_id in user_ids]
    broker.append_messages("events", partition_index, events, is_committed=is_committed)


@pytest.mark.parametrize("is_truncated", [True, False])
def test_truncation_behind_long_aborted_transaction_is_detected(is_truncated):
    """Steps: `consume` reads one message and 300 aborted ones. An election may lose those, and another producer aborts
    fewer, commits two messages, and has a marker at the same offset. `consume` runs again.
    """
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        append_events(broker, [0])
        truncated_partitions = copy.deepcopy(broker.topics["events"])
        append_events(broker, range(300), is_committed=False)
        consume_until_end(cluster, broker.address).check_returncode()
        if is_truncated:
            broker.topics["events"] = truncated_partitions
        broker.topics["events"][0].elect_leader()
        append_events(broker, range(297), is_committed=False)
        append_events(broker, [1, 2], is_committed=True)
        result = consume_until_end(cluster, broker.address)
        if is_truncated:
            assert "no longer has offset 301 of leader epoch 0" in result.stderr, result.stderr
        else:
            assert (result.returncode, count_events(cluster)) == (0, 3), result.stderr


def test_elections_beside_compaction_and_retention_are_no_error():
    """Steps: three times, `consume` reads three partitions, each of which then gets a new leader and loses its last
    message to compaction or retention. Partition 2 gets no further message.
    """
    with Cluster(1) as cluster, KafkaBroker({"events": 3}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        partitions = broker.topics["events"]
        append_events(broker, ["idle"], partition_index=2)
        for round_index in range(3):
            for index in (0, 1):
                append_events(broker, [f"{round_index}-{index}"], partition_index=index)
            result = consume_until_end(cluster, broker.address)
            assert (result.returncode, count_events(cluster)) == (0, 3 + 2 * round_index), result.stderr
            assert "warning" not in result.stderr, result.stderr
            del partitions[0].batches[-1], partitions[0].batch_end_offsets[-1]
            for index in (1, 2):
                broker.delete_messages("events", index)
            for partition in partitions:
                partition.elect_leader()
        epochs = cluster.request("GET", "/v1/datasets/ads/offsets/events%23leader-epoch")[1]["offsets"]
        assert epochs == {"0": 2, "1": 2, "2": 0}


def test_recreated_topic_with_earlier_leader_epoch_is_detected():
    """Steps: `consume` reads offsets 0 to 9 after an election. The topic is recreated on a broker without topic ids, and
    gets ten other messages, which retention deletes, and then an eleventh. `consume` runs again.
    """
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.topics["events"][0].elect_leader()
        append_events(broker, range(10))
        consume_until_end(cluster, broker.address).check_returncode()
        broker.topics["events"] = [Partition()]
        append_events(broker, range(10, 20))
        broker.delete_messages("events", 0)
        append_events(broker, [20])
        result = consume_until_end(cluster, broker.address)
        assert result.returncode != 0 and "recreated or truncated" in result.stderr, result.stderr
