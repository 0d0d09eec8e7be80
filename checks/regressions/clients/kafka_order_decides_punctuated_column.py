"""A Kafka feed of two producers, with `os` and `$os`, loses one producer's messages if the other's arrives first.

Steps: declare `os` in a new dataset, and consume messages with `userId` that alternate between `os` and `$os`.
Got: every message with `$os` is a dead letter. In the other order all count, as they do in both orders on dad39a8 and b00414c.
Expected: the same result in both orders, since the order across partitions depends on timing. docs/loading.md allows the refusal,
but a property "accepts a column with exactly its own name" beside any other.
Cause: `list_new_columns` (crates/server/src/http/source_columns.rs) refuses two columns of a batch under `awaits_first_column`, so
the first message records `os`. Before, the sorted order recorded `$os`.
Control: the message with `$os` is the first.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    columns = (["$os", "os"] if IS_CONTROL else ["os", "$os"]) * 10
    messages = [
        {"userId": user_id, "timestamp": "2026-11-01", "eventType": "view", **values}
        for user_id, values in enumerate([{}] * 100 + [{column: "ios"} for column in columns])
    ]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"os": "string"}})[0] == 200
        broker.append_messages("events", 0, messages)
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        event_count = count_events(cluster)
        check(event_count == len(messages), f"{event_count} of {len(messages)} events are stored")


run_case(case)
