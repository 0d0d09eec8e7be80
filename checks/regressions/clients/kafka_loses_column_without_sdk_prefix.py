"""A Kafka feed with `$os` and `OS` loses the messages with `OS`, if a file with `$os` has created the dataset.

Steps: load a file with `userId` and `$os`. Consume messages that alternate between `$os` and `OS`.
Got: every message with `OS` is a dead letter.
Expected: all count, as on dad39a8, and as with `os`. "Names match whatever their case" (docs/loading.md).
Cause: `list_new_columns` (crates/server/src/http/source_columns.rs) accepted only the exact name of the property beside `$os`.
Control: an export of those events creates the dataset.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    messages = [
        {"userId": user_id, "timestamp": "2026-11-01", "eventType": "view", column: "ios"}
        for user_id, column in enumerate(["$os", "OS"] * 5)
    ]
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.write_file("history.csv", "userId,timestamp,eventType,$os\nana,2026-11-01,view,ios\n")
        if IS_CONTROL:
            cluster.run_command("load", "history", path).check_returncode()
            path = cluster.directory / "export.parquet"
            cluster.run_command("export", "history", path).check_returncode()
        cluster.run_command("load", "ads", path).check_returncode()
        broker.append_messages("events", 0, messages)
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        event_count = count_events(cluster) - 1
        check(event_count == len(messages), f"{event_count} of {len(messages)} messages are stored")


run_case(case)
