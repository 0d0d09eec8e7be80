"""Topics that are recreated, truncated, compacted or repartitioned."""

import copy
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster
from support.kafka_broker import (
    Decoder,
    KafkaBroker,
    Partition,
    add_checksum,
    build_consume_command,
    consume_until_end,
    count_events,
)


def append_transaction(broker, user_ids, is_committed=True):
    events = [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"} for user_id in user_ids]
    broker.append_messages("events", 0, events, is_committed=is_committed)


def test_truncation_behind_aborted_transaction_is_detected():
    """A truncation behind an aborted transaction is detected.

    Steps: `consume --until-end` reads a committed transaction (offsets 0 and 1) and an aborted one (2 to 5). The
    partition loses the aborted one, as in an unclean leader election. The producer commits three messages (2 to 5) and
    one more. `consume` runs again.
    """
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        append_transaction(broker, [1])
        truncated_partitions = copy.deepcopy(broker.topics["events"])
        append_transaction(broker, [2, 3, 4], is_committed=False)
        result = consume_until_end(cluster, broker.address)
        assert result.returncode == 0, result.stderr
        broker.topics["events"] = truncated_partitions
        append_transaction(broker, [2, 3, 4])
        append_transaction(broker, [5])
        result = consume_until_end(cluster, broker.address)
        if result.returncode != 0:
            assert "recreated or truncated" in result.stderr, result.stderr
            return
        event_count = count_events(cluster)
        assert event_count == 5, f"consume exited with 0, and the dataset has {event_count} of 5 events"


def append_events(broker, user_ids):
    for user_id in user_ids:
        broker.append_messages("events", 0, [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"}])


def test_truncation_of_compacted_partition_is_detected():
    """A truncation of a compacted partition is detected.

    Steps: `consume --until-end` reads offsets 0 to 9. The partition is truncated to offset 5 by an election and gets six
    other messages. Compaction removes offset 9, and `consume --until-end` runs again.
    """
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        append_events(broker, range(5))
        partition = copy.deepcopy(broker.topics["events"][0])
        append_events(broker, range(5, 10))
        consume_until_end(cluster, broker.address).check_returncode()
        broker.topics["events"] = [partition]
        partition.elect_leader()
        append_events(broker, range(10, 16))
        del partition.batches[9], partition.batch_end_offsets[9]
        result = consume_until_end(cluster, broker.address)
        if "truncated" not in result.stderr:
            pytest.fail(f"consume skipped four messages and printed {result.stderr!r}")


def create_events(prefix, event_count):
    return [
        {"user_id": f"{prefix}-{index}", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
        for index in range(event_count)
    ]


def test_compaction_is_not_taken_for_recreated_topic():
    """Compaction is not taken for a recreated topic.

    Steps: `consume --until-end` reads eight partitions of 10 messages. Each gets five more, of which some are aborted,
    and compaction removes offset 9. `consume --until-end` runs again. Then the topic is recreated with an aborted
    transaction over the stored offset.
    """
    partition_count = 8
    with Cluster() as cluster, KafkaBroker({"events": partition_count}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        for index in range(partition_count):
            broker.append_messages("events", index, create_events(f"first{index}", 9))
            broker.append_messages("events", index, create_events(f"last{index}", 1))
        assert consume_until_end(cluster, broker.address).returncode == 0
        for index, partition in enumerate(broker.topics["events"]):
            broker.append_messages(
                "events", index, create_events(f"next{index}", 5), is_committed=[None, True, False][index % 3]
            )
            del partition.batches[1], partition.batch_end_offsets[1]
        second_run = consume_until_end(cluster, broker.address, "--threads", 2)
        assert second_run.returncode == 0 and count_events(cluster) == 110, (
            f"exit {second_run.returncode} with {count_events(cluster)} of 110 events: {second_run.stderr!r}"
        )
        broker.topics["events"][0] = Partition()
        broker.append_messages("events", 0, create_events("aborted", 20), is_committed=False)
        broker.append_messages("events", 0, create_events("new", 20))
        third_run = consume_until_end(cluster, broker.address)
        assert "recreated" in third_run.stderr, f"exit {third_run.returncode}: {third_run.stderr!r}"


def test_recreated_topic_with_transaction_markers_is_detected():
    """A recreated topic with transaction markers is detected.

    Steps: `consume --until-end` reads 10 plain messages, at offsets 0 to 9. The topic is recreated, and a transactional
    producer commits 9 messages, whose marker takes offset 9, and then 20 more. `consume --until-end` runs again.
    """

    def create_events(prefix, event_count):
        return [
            {
                "user_id": f"{prefix}{index}",
                "timestamp": "2026-11-01T10:00:00Z",
                "event_type": "click",
                "event_id": index,
            }
            for index in range(event_count)
        ]

    with Cluster() as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages("events", 0, create_events("old", 10))
        first_run = consume_until_end(cluster, broker.address)
        assert first_run.returncode == 0, first_run.stderr
        broker.topics["events"] = [Partition()]
        for prefix, event_count in [("first", 9), ("second", 20)]:
            broker.append_messages("events", 0, create_events(prefix, event_count), is_committed=True)
        second_run = consume_until_end(cluster, broker.address)
        if second_run.returncode != 0:
            assert "recreated" in second_run.stderr, second_run.stderr
            return
        event_count = count_events(cluster)
        assert event_count == 39, (
            f"consume exited with 0 and stderr {second_run.stderr!r}; the dataset has {event_count} of 39 events"
        )


def remove_records(batch):
    """Return the empty record batch that compaction keeps for an active producer."""
    return add_checksum(batch[:8] + struct.pack(">i", 49) + batch[12:57] + bytes(4))


def test_truncation_behind_transaction_marker_is_detected():
    """A truncation behind a transaction marker is detected.

    Steps: `consume --until-end` reads six partitions that end in a marker. Compaction or retention then removes the
    last message or the marker of four, and it runs twice more. One partition at a time then loses its last transaction,
    as in an unclean leader election, and gets another of the same size.
    """
    partition_count = 6

    def append_transaction(broker, index, user_id, event_count=1, is_committed=True):
        events = [{"user_id": f"{user_id}-{index}", "timestamp": "2026-11-01", "event_type": "click"}] * event_count
        broker.append_messages("events", index, events, is_committed=is_committed)

    with Cluster(1) as cluster, KafkaBroker({"events": partition_count}) as broker:

        def consume_transactions(user_id):
            expected_count = count_events(cluster) + partition_count
            for index in range(partition_count):
                append_transaction(broker, index, user_id)
            for _ in range(2):
                result = consume_until_end(cluster, broker.address, "--threads", 2)
                assert result.returncode == 0, result.stderr
                append_transaction(broker, 1, "aborted", is_committed=False)
            assert count_events(cluster) == expected_count

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        partitions = broker.topics["events"]
        consume_transactions("first")
        del partitions[2].batches[0], partitions[2].batch_end_offsets[0]
        del partitions[3].batches[1], partitions[3].batch_end_offsets[1]
        partitions[4].batches[0] = remove_records(partitions[4].batches[0])
        partitions[5].start_offset = 1
        truncated_partitions = copy.deepcopy(partitions)
        consume_transactions("second")
        for index in (0, 1):
            broker.topics["events"] = [*partitions[:index], truncated_partitions[index], *partitions[index + 1 :]]
            append_transaction(broker, index, "new", 1)
            append_transaction(broker, index, "later")
            result = consume_until_end(cluster, broker.address, "--threads", 2)
            assert f'partition {index} of topic "events" was recreated or truncated' in result.stderr, (
                f"consume skipped messages of partition {index}: exit {result.returncode}, {result.stderr!r}"
            )


def create_event(user_id):
    return {"user_id": user_id, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}


def test_added_partition_is_found_beside_standby_consumer():
    """An added partition is found beside a standby consumer.

    Steps: two `consume` processes read a topic of eight partitions, which docs/sources.md describes as a standby. Each
    partition gets two messages a second. A ninth partition is added, with one message.
    """
    partition_count = 8
    round_seconds = 0.5
    warm_up_seconds = 8
    discovery_timeout = 45
    with Cluster() as cluster, KafkaBroker({"events": partition_count}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        command = build_consume_command(cluster, broker.address, "--threads", 8)
        processes = [cluster.spawn_process(command) for _ in range(2)]

        def produce_until(predicate, timeout):
            deadline = time.monotonic() + timeout
            while time.monotonic() < deadline and not predicate():
                for partition in range(partition_count):
                    broker.append_messages("events", partition, [create_event(time.monotonic_ns())])
                time.sleep(round_seconds)
            return predicate()

        def get_offsets():
            return cluster.request("GET", "/v1/datasets/ads/offsets/events")[1]["offsets"]

        produce_until(lambda: False, warm_up_seconds)
        assert len(get_offsets()) == partition_count
        broker.add_partition("events")
        broker.append_messages("events", partition_count, [create_event("added")])
        is_found = produce_until(lambda: str(partition_count) in get_offsets(), discovery_timeout)
        assert all(process.poll() is None for process in processes)
        assert is_found, (
            f"partition {partition_count} is unread {discovery_timeout} s after it was added; the offsets are {get_offsets()}"
        )


def test_loss_of_messages_in_unread_partition_is_reported():
    """The loss of messages in an unread partition is reported.

    Steps: a topic has two partitions, and partition 1 is empty (a partition that was just added behaves alike).
    `consume --until-end` reads it. While no consumer runs, partition 1 gets 100 messages, retention deletes them, and
    it gets 10 more. `consume --until-end` runs again.
    """

    def create_events(prefix, event_count):
        return [
            {
                "user_id": f"{prefix}{index}",
                "timestamp": "2026-11-01T10:00:00Z",
                "event_type": "click",
                "event_id": index,
            }
            for index in range(event_count)
        ]

    with Cluster() as cluster, KafkaBroker({"events": 2}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages("events", 0, create_events("first", 10))
        first_run = consume_until_end(cluster, broker.address)
        assert first_run.returncode == 0, first_run.stderr
        broker.append_messages("events", 1, create_events("deleted", 100))
        broker.delete_messages("events", 1)
        broker.append_messages("events", 1, create_events("last", 10))
        second_run = consume_until_end(cluster, broker.address)
        print(f"exit {second_run.returncode}, stderr {second_run.stderr!r}")
        assert second_run.returncode != 0, (
            f"consume exited with 0 although 100 unread messages were deleted; the dataset has {count_events(cluster)} of 120 events"
        )


@pytest.mark.extended
def test_until_end_fails_if_its_partition_is_removed():
    """`--until-end` fails if its partition is removed.

    Steps: the broker refuses to list offsets, so the consumer cannot begin to read. The topic then loses partition 1,
    as when it is recreated with one partition.
    """
    with Cluster(1) as cluster, KafkaBroker({"events": 2}) as broker, ThreadPoolExecutor(1) as executor:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        offsets_requested = threading.Event()

        def close_connection(_: Decoder) -> bytes:
            offsets_requested.set()
            raise ConnectionError

        broker.handle_list_offsets = close_connection
        run = executor.submit(consume_until_end, cluster, broker.address, "--partitions", 1)
        assert offsets_requested.wait(60)
        broker.topics["events"].pop()
        result = run.result()
        assert result.returncode != 0, "consume exited with 0"
        assert "has no partition 1" in result.stderr, result.stderr


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A recreated topic goes undetected if its broker has no topic ids and retention has removed the last "
    "consumed offset",
)
def test_recreated_topic_without_topic_id_is_detected():
    """A recreated topic without a topic id is detected.

    Steps: `consume --until-end` reads offsets 0 to 9. The topic is recreated and gets ten other messages, which
    retention deletes, and then an eleventh. `consume --until-end` runs again.
    """

    def append_events(broker: KafkaBroker, user_ids: range) -> None:
        events = [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"} for user_id in user_ids]
        broker.append_messages("events", 0, events)

    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        append_events(broker, range(10))
        consume_until_end(cluster, broker.address).check_returncode()
        broker.topics["events"] = [Partition()]
        append_events(broker, range(10, 20))
        broker.delete_messages("events", 0)
        append_events(broker, range(20, 21))
        result = consume_until_end(cluster, broker.address)
        if result.returncode == 0:
            pytest.fail(f"consume skipped ten messages and printed {result.stderr!r}")
        assert "recreated" in result.stderr or "deleted" in result.stderr, result.stderr
