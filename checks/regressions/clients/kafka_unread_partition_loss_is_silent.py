"""Messages that Kafka deletes before they are read are skipped silently if their partition has no stored offset.

Steps: a topic has two partitions, and partition 1 is empty (a partition that was just added behaves alike).
`consume --until-end` reads it. While no consumer runs, partition 1 gets 100 messages, retention deletes them, and it gets
10 more. `consume --until-end` runs again.
Got: exit 0 and no warning. The dataset has 20 of the 120 events.
Expected: the error "has deleted offsets 0 to 99 of partition 1 before they were read" (docs/sources.md, Kafka).
Cause: crates/userseq/src/kafka/reader.rs:180. A partition gets a stored offset only with its first message, and one
without an offset starts at the current log start offset, even if the source has run before.
Control: partition 1 has one message at the first run.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case


def create_events(prefix, event_count):
    return [
        {"user_id": f"{prefix}{index}", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "event_id": index}
        for index in range(event_count)
    ]


def case():
    with Cluster() as cluster, KafkaBroker({"events": 2}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages("events", 0, create_events("first", 10))
        if IS_CONTROL:
            broker.append_messages("events", 1, create_events("control", 1))
        first_run = consume_until_end(cluster, broker.address)
        assert first_run.returncode == 0, first_run.stderr
        broker.append_messages("events", 1, create_events("deleted", 100))
        broker.delete_messages("events", 1)
        broker.append_messages("events", 1, create_events("last", 10))
        second_run = consume_until_end(cluster, broker.address)
        print(f"exit {second_run.returncode}, stderr {second_run.stderr!r}")
        check(
            second_run.returncode != 0,
            f"consume exited with 0 although 100 unread messages were deleted; the dataset has {count_events(cluster)} of 120 events",
        )


run_case(case)
