"""`consume` handles a few dozen messages a second where the topic overlaps a load, so new events wait for hours.

Steps: load 20,000 events without an `event_id` from Parquet, with the timestamp property `received_at`. The topic still has
the same events as JSON, with `received_at` from `datetime.isoformat()`, and then one new event. Run `consume` with
`--dead-letter-topic`.
Got: after 20 s the consumer has passed only a small part of the messages, and the new event is not stored. dad39a8 takes
a second, but counts the 20,000 twice.
Expected: the overlap goes to the dead-letter topic about as fast as other invalid messages, and the feed continues. "A
consumer reads 0.5 to 0.6 million messages of 100 bytes per CPU second" (docs/sources.md).
Cause: `check_reload` reports only its first row, so `Worker::commit_batch` halves the group down to single messages
(crates/userseq/src/kafka/worker.rs). Each message costs two schema requests, two lookups, one
acknowledged dead letter and one catalog commit, one after another. A refused source column takes the same path.
Control: the 20,000 messages are invalid because of an undeclared property.
Needs: pyarrow, a build with `--features kafka`, and kafka_broker.py.
"""

import subprocess
from datetime import UTC, datetime, timedelta

import pyarrow as pa
import pyarrow.parquet as pq
from kafka_broker import KafkaBroker, build_consume_command, count_events

from harness import IS_CONTROL, BugFound, Cluster, check, run_case

EVENT_COUNT = 20_000
TIMEOUT_SECONDS = 20


def build_event(index):
    received_at = datetime(2026, 11, 1, 8, tzinfo=UTC) + timedelta(seconds=index)
    return {"user_id": index, "timestamp": 1793520000 + index, "event_type": "click", "received_at": received_at}


def build_message(index):
    event = build_event(index)
    extra_fields = {"undeclared": 1} if IS_CONTROL and index < EVENT_COUNT else {}
    return {**event, "received_at": event["received_at"].isoformat(), **extra_fields}


def case():
    with Cluster(3) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        path = cluster.directory / "history.parquet"
        pq.write_table(pa.Table.from_pylist([build_event(index) for index in range(EVENT_COUNT)]), path)
        cluster.run_command("load", "ads", path, check=True)
        messages = [build_message(index) for index in range(EVENT_COUNT + 1)]
        for start in range(0, len(messages), 1000):
            broker.append_messages("events", 0, messages[start : start + 1000])
        command = build_consume_command(cluster, broker.address, "--until-end", "--dead-letter-topic", "invalid")
        try:
            subprocess.run(command, capture_output=True, timeout=TIMEOUT_SECONDS, check=True)
        except subprocess.TimeoutExpired:
            offsets = cluster.request("GET", "/v1/datasets/ads/offsets/events")[1]
            raise BugFound(f"after {TIMEOUT_SECONDS} s, {offsets} of {len(messages)} messages") from None
        event_count = count_events(cluster)
        check(event_count == len(messages), f"expected {len(messages)} events, got {event_count}")
        check(len(broker.list_messages("invalid")) == EVENT_COUNT, f"expected {EVENT_COUNT} dead letters")


run_case(case)
