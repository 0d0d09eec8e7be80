"""A Kafka message becomes a dead letter if an equal event of the same feed is one microsecond earlier.

Steps: a producer stamps two impressions without an id with `time.time()`: 1790000000.123456 and 1790000000.1234567, which are
stored as .123456 and .123457. They are consumed in two batches.
Got: the second is a dead letter, since "loading it again would duplicate it"; without that topic the consumer stops.
dad39a8 counts both.
Expected: two events. The stored one came from the same format, so it cannot be a truncated reading of the second.
Cause: `find_text_shift` (crates/formats/src/parse/timestamp.rs) offers the adjacent microsecond as another reading, and
`remove_csv_respellings` (crates/model/src/batch.rs) keeps `ShiftedTimestamp` for live batches.
Control: the second is another microsecond later.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case

MESSAGES = [
    {"user_id": "ana", "timestamp": timestamp, "event_type": "impression"}
    for timestamp in [1790000000.123456, 1790000000.1234577 if IS_CONTROL else 1790000000.1234567]
]


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1, "invalid": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        for message in MESSAGES:
            broker.append_messages("events", 0, [message])
            consume_until_end(cluster, broker.address, "--dead-letter-topic", "invalid").check_returncode()
        event_count, invalid_count = count_events(cluster), len(broker.list_messages("invalid"))
        check(event_count == 2, f"{event_count} of 2 events are stored, with {invalid_count} dead letters")


run_case(case)
