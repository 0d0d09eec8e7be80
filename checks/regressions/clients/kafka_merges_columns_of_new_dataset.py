"""A Kafka feed into a dataset without events fills one property from `Cost ($)` and `Cost (€)`.

Steps: declare `cost` in a new dataset. Consume a message with `userId` and `Cost ($)`, and then one with `Cost (€)`.
Got: both commit, and the sum of `cost` adds dollars and euros.
Expected: the second is invalid, as it is over HTTP. docs/loading.md: a property refuses another column of a live batch "if the
remembered column came with the dataset's first write". The README excepts only a dataset that had events before.
Cause: `consume` first stores offsets in batches without events. crates/catalog/src/state/log.rs calls `freeze_identity_precision`
for those too, so `RecordSourceColumns` (source_columns.rs) takes the dataset for used, and `is_first_writer` is false.
Control: the same events are sent as HTTP batches.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

from kafka_broker import KafkaBroker, consume_until_end, count_events

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] == 200
        for user_id, column in enumerate(["Cost ($)", "Cost (€)"]):
            event = {"userId": user_id, "timestamp": "2026-11-01", "eventType": "click", column: 5}
            if IS_CONTROL:
                cluster.request("POST", "/v1/datasets/ads/events", event, {"Content-Type": "application/x-ndjson"})
            else:
                broker.append_messages("events", 0, [event])
                consume_until_end(cluster, broker.address)
        event_count = count_events(cluster)
        assert event_count > 0
        check(event_count == 1, "the property cost has the values of both Cost ($) and Cost (€)")


run_case(case)
