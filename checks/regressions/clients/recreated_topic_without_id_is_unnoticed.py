"""A recreated topic goes undetected if its broker has no topic ids and retention has removed the last consumed offset.

Steps: `consume --until-end` reads offsets 0 to 9. The topic is recreated and gets ten other messages, which retention deletes,
and then an eleventh. `consume --until-end` runs again.
Got: exit 0 and no warning, although ten messages were never read.
Expected: an error that names the recreation or the loss.
Cause: the broker answers every request as it would if the topic had not been recreated.
Control: retention deletes nothing.
Needs: a build with `--features kafka`, and kafka_broker.py, which has no topic ids, like Kafka before 2.8.
"""

from kafka_broker import KafkaBroker, Partition, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case


def append_events(broker: KafkaBroker, user_ids: range) -> None:
    events = [{"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click"} for user_id in user_ids]
    broker.append_messages("events", 0, events)


def case() -> None:
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        append_events(broker, range(10))
        consume_until_end(cluster, broker.address).check_returncode()
        broker.topics["events"] = [Partition()]
        append_events(broker, range(10, 20))
        if not IS_CONTROL:
            broker.delete_messages("events", 0)
        append_events(broker, range(20, 21))
        result = consume_until_end(cluster, broker.address)
        check(result.returncode != 0, f"consume skipped ten messages and printed {result.stderr!r}")
        assert "recreated" in result.stderr or "deleted" in result.stderr, result.stderr


run_case(case)
