"""Reading a topic again doubles the messages whose `eventId` was their id, if the first message of their batch has `event_id`.

Steps: with USERSEQ_RELEASED_BIN, declare the property `eventId`. Consume a message with `event_id` and `eventId`, and later one with only
`eventId`, which becomes its id. Upgrade, and consume the topic under a new `--source`.
Got: exit 0 and 3 events.
Expected: 2 events, or a refusal. A row that the dataset has with "that column as its `event_id`" is refused (docs/loading.md).
Cause: `was_event_id` (crates/formats/src/names.rs) is false for every row if the header has `event_id`, and in NDJSON the header is
the first row, so the reload check skips the later rows.
Control: the first message has no `event_id`.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

EVENT = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}


def case():
    old_path = get_binary_path("USERSEQ_RELEASED_BIN")
    with Cluster(1, binary_path=old_path) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"eventId": "string"}})[0] == 200
        for fields in ({"eventId": "a"} | ({} if IS_CONTROL else {"event_id": "x"}), {"eventId": "b"}):
            broker.append_messages("events", 0, [EVENT | fields])
            options = ["--brokers", broker.address, "--topic", "events", "--until-end"]
            cluster.run_command("consume", "ads", *options).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = consume_until_end(cluster, broker.address, "--source", "replay")
        assert result.returncode == 0 or "duplicate" in result.stderr, result.stderr
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
        check(event_count == 2, f"the dataset has {event_count} events of 2 messages")


run_case(case)
