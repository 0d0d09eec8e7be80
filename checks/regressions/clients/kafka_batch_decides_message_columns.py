"""An undeclared property of a Kafka message fills another property, if the first message of its batch spells `userId`.

Steps: declare `clicks`. Consume a message with `userId`, and behind it one of another producer with `user_id` and `clicks %`.
Got: no dead letter. The percentage is stored as the second event's `clicks`.
Expected: the second message goes to the dead-letter topic, as it does when it is the first of its batch. docs/sources.md: "A
message with an undeclared property is invalid". Where a batch begins depends on timing, so a replay stores other events.
Cause: `parse_messages` (crates/userseq/src/kafka/decode.rs) reads a batch as one stream, and `ColumnNames::new`
(crates/formats/src/names.rs) takes `is_restyled` from its first row.
Control: the messages have the other order.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case

MESSAGES = [
    {"userId": "ana", "timestamp": "2026-11-01", "eventType": "report"},
    {"user_id": "ben", "timestamp": "2026-11-01", "event_type": "report", "clicks %": 35},
]


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"clicks": "integer"}})[0] == 200
        broker.append_messages("events", 0, MESSAGES[::-1] if IS_CONTROL else MESSAGES)
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        [row] = cluster.query("ads", {"type": "count", "sum": "clicks"})[1]["rows"]
        check(row["sum"] == 0, f"no message has the column clicks, but its sum is {row['sum']}")


run_case(case)
