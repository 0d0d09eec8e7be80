"""The consumer builds batches of small, valid messages that the nodes refuse with 413, and exits on every start.

Steps: a dataset has 300 decimal properties, of which each event sets one. Eight partitions have a backlog of 10,000
messages of about 100 bytes each. `consume --until-end --threads 1 --dead-letter-topic invalid` runs up to five times.
Got: exit 1 with "the body has at least ... bytes, and the limit is 134217728". Most of the backlog is never committed.
Expected: every message is committed. `userseq ingest` commits the same rows.
Cause: crates/userseq/src/kafka/reader.rs:21 limits a batch by its messages and their bytes, but the Arrow body has every
used property in every row (worker.rs:74). `ingest` limits that product with `BatchGroup`.
Control: the events use only 10 of the properties.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case

PROPERTY_COUNT, PARTITION_COUNT, PARTITION_MESSAGE_COUNT, PRODUCER_BATCH_SIZE = 300, 8, 10_000, 1000


def case():
    used_property_count = 10 if IS_CONTROL else PROPERTY_COUNT
    with Cluster() as cluster, KafkaBroker({"events": PARTITION_COUNT, "invalid": 1}) as broker:
        properties = {f"metric{index}": "decimal" for index in range(PROPERTY_COUNT)}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        message_count = PARTITION_COUNT * PARTITION_MESSAGE_COUNT
        events = [
            {
                "user_id": index,
                "timestamp": "2026-11-01T10:00:00Z",
                "event_type": "view",
                "event_id": index,
                f"metric{index % used_property_count}": 1.5,
            }
            for index in range(message_count)
        ]
        for batch_index, start in enumerate(range(0, message_count, PRODUCER_BATCH_SIZE)):
            broker.append_messages("events", batch_index % PARTITION_COUNT, events[start : start + PRODUCER_BATCH_SIZE])
        errors = []
        for _ in range(5):
            outcome = consume_until_end(cluster, broker.address, "--threads", 1, "--dead-letter-topic", "invalid")
            print(f"exit {outcome.returncode}, {count_events(cluster)} events, stderr {outcome.stderr!r}")
            if outcome.returncode == 0:
                break
            errors.append(outcome.stderr)
        event_count = count_events(cluster)
        check(
            not errors and event_count == message_count,
            f"{len(errors)} runs failed, and the dataset has {event_count} of {message_count} events",
        )


run_case(case)
