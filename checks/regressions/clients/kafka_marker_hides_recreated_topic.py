"""A recreated topic goes undetected, and its first messages are skipped, if only the new topic has transactions.

Steps: `consume --until-end` reads 10 plain messages, at offsets 0 to 9. The topic is recreated, and a transactional producer
commits 9 messages, whose marker takes offset 9, and then 20 more. `consume --until-end` runs again.
Got: exit status 0 and no warning. The first 9 messages of the new topic are never stored.
Expected: the error "was recreated or truncated". The stored checksum says that offset 9 held a message, and now it holds none.
With one message per transaction, every second offset is a marker.
Cause: `TopicReader::is_new` (crates/userseq/src/kafka/reader.rs) compares the checksum only if a message is delivered at
`next_offset - 1`. Nothing notices that the first delivered message is past that offset.
Control: the new topic has the same messages without transactions.
Needs: a build with `--features kafka` (USERSEQ_KAFKA_BIN or USERSEQ_BIN), and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, Partition, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case


def create_events(prefix, event_count):
    return [
        {"user_id": f"{prefix}{index}", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "event_id": index}
        for index in range(event_count)
    ]


def case():
    with Cluster() as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        broker.append_messages("events", 0, create_events("old", 10))
        first_run = consume_until_end(cluster, broker.address)
        assert first_run.returncode == 0, first_run.stderr
        broker.topics["events"] = [Partition()]
        for prefix, event_count in [("first", 9), ("second", 20)]:
            broker.append_messages(
                "events", 0, create_events(prefix, event_count), is_committed=None if IS_CONTROL else True
            )
        second_run = consume_until_end(cluster, broker.address)
        if second_run.returncode != 0:
            assert "recreated" in second_run.stderr, second_run.stderr
            return
        event_count = count_events(cluster)
        check(
            event_count == 39,
            f"consume exited with 0 and stderr {second_run.stderr!r}; the dataset has {event_count} of 39 events",
        )


run_case(case)
