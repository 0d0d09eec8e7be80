"""A last consumed message that compaction removed is no error, and an aborted message in its place is one.

Steps: `consume --until-end` reads eight partitions of 10 messages. Each gets five more, of which some are aborted, and compaction removes
offset 9. `consume --until-end` runs again. Then the topic is recreated with an aborted transaction over the stored offset.
Expected: the second run commits the new messages, and the third fails with "was recreated or truncated".
Control: nothing is compacted.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, Partition, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case

PARTITION_COUNT = 8


def create_events(prefix, event_count):
    return [
        {"user_id": f"{prefix}-{index}", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
        for index in range(event_count)
    ]


def case():
    with Cluster() as cluster, KafkaBroker({"events": PARTITION_COUNT}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        for index in range(PARTITION_COUNT):
            broker.append_messages("events", index, create_events(f"first{index}", 9))
            broker.append_messages("events", index, create_events(f"last{index}", 1))
        assert consume_until_end(cluster, broker.address).returncode == 0
        for index, partition in enumerate(broker.topics["events"]):
            broker.append_messages(
                "events", index, create_events(f"next{index}", 5), is_committed=[None, True, False][index % 3]
            )
            if not IS_CONTROL:
                del partition.batches[1], partition.batch_end_offsets[1]
        second_run = consume_until_end(cluster, broker.address, "--threads", 2)
        check(
            second_run.returncode == 0 and count_events(cluster) == 110,
            f"exit {second_run.returncode} with {count_events(cluster)} of 110 events: {second_run.stderr!r}",
        )
        broker.topics["events"][0] = Partition()
        broker.append_messages("events", 0, create_events("aborted", 20), is_committed=False)
        broker.append_messages("events", 0, create_events("new", 20))
        third_run = consume_until_end(cluster, broker.address)
        check("recreated" in third_run.stderr, f"exit {third_run.returncode}: {third_run.stderr!r}")


run_case(case)
