"""`consume` sends valid new events to the dead-letter topic in place of refused ones, if producers name fields in two styles.

Steps: load 100 events without an `event_id` from Parquet, with the timestamp property `received_at`. The topic still has them
as JSON, and then 900 new events. Every second message has `userId` in place of `user_id`. Run `consume` with
`--dead-letter-topic`.
Got: valid new events go to the dead-letter topic with the error of another user's event, and are never stored.
Expected: only the 100 overlapping messages go there. "`consume` commits each message exactly once".
Cause: `find_refused_messages` (crates/userseq/src/kafka/refusals.rs) zips the decoded rows with the messages, but an undone fix
(journal/bugs/bug-kafka-two-naming-styles-slow-consumer.md) made `decode_messages` return all plain rows before all restyled rows.
Control: every message has `user_id`.
Needs: pyarrow, a build with `--features kafka`, and kafka_broker.py.
"""

from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case

LOADED_COUNT = 100
MESSAGE_COUNT = 1000


def build_event(index):
    received_at = datetime(2026, 11, 1, 8, tzinfo=UTC) + timedelta(seconds=index)
    return {"user_id": index, "timestamp": 1793520000 + index, "event_type": "click", "received_at": received_at}


def build_message(index):
    message = build_event(index)
    message["received_at"] = message["received_at"].isoformat()
    if index % 2 and not IS_CONTROL:
        message["userId"] = message.pop("user_id")
    return message


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.directory / "history.parquet"
        pq.write_table(pa.Table.from_pylist([build_event(index) for index in range(LOADED_COUNT)]), path)
        cluster.run_command("load", "ads", path, check=True)
        broker.append_messages("events", 0, [build_message(index) for index in range(MESSAGE_COUNT)])
        consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        event_count, dead_letter_count = count_events(cluster), len(broker.list_messages("invalid"))
        check(
            (event_count, dead_letter_count) == (MESSAGE_COUNT, LOADED_COUNT),
            f"expected {MESSAGE_COUNT} events and {LOADED_COUNT} dead letters, got {event_count} and {dead_letter_count}",
        )


run_case(case)
