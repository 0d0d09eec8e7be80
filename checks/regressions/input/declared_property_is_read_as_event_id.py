"""A live batch reads a declared property `eventId` as the event id, and drops distinct events.

Steps: a dataset declares the properties `eventId` (a concert) and `seat`. One HTTP batch has three purchases without an
`event_id` that differ only in `seat`. A Kafka consumer copies the same rows into a second such dataset.
Got: 200 with `conflict_count` 2. One event is stored, and its `eventId` is null. The consumer stores all three with their
value. `load` and Python's `ingest` read the column as the batch does, so a load of consumed rows counts them twice.
Expected: three events with that value, or an error. "A name such as `eventId` is the id, unless the dataset has such a
property" (docs/sources.md, docs/python.md), and "a value is never guessed" (docs/loading.md).
Cause: only crates/userseq/src/kafka/decode.rs:36 sets `requires_exact_event_id`. Otherwise `ColumnNames::get_role`
(crates/formats/src/names.rs) prefers a similar reserved name to the exact name of a property.
Control: the rows also have `"event_id": null`.
Needs: a build with `--features kafka`, and kafka_broker.py.
"""

import json

from kafka_broker import KafkaBroker, consume_until_end

from harness import IS_CONTROL, Cluster, check, run_case

PURCHASE = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "purchase", "eventId": "concert"}


def count_by_property(cluster, dataset_name, sequence):
    status, answer = cluster.query(dataset_name, {"type": "count", "breakdown": ["eventId"], "min_snapshot": sequence})
    assert status == 200, answer
    return {row["group"][0]: row["events"] for row in answer["rows"]}


def case():
    events = [PURCHASE | {"seat": seat} | ({"event_id": None} if IS_CONTROL else {}) for seat in range(3)]
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        for dataset_name in ("ads", "tickets"):
            definition = {"properties": {"eventId": "string", "seat": "integer"}}
            assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", definition)[0] in (200, 201)
        broker.append_messages("events", 0, events)
        assert consume_until_end(cluster, broker.address).returncode == 0
        body, headers = "\n".join(map(json.dumps, events)), {"Content-Type": "application/x-ndjson"}
        status, commit = cluster.request("POST", "/v1/datasets/tickets/events", body, headers)
        if status == 400 and not IS_CONTROL:
            return
        assert status == 200, commit
        assert count_by_property(cluster, "ads", commit["sequence"]) == {"concert": 3}
        counts = count_by_property(cluster, "tickets", commit["sequence"])
        check(counts == {"concert": 3}, f"after {commit}, the events by eventId are {counts}, expected 3 of 'concert'")


run_case(case)
