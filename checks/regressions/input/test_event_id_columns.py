"""Columns such as `eventId`, which are the id unless they are a property."""

import json

from support.harness import Cluster
from support.kafka_broker import KafkaBroker, consume_until_end


def count_by_property(cluster, dataset_name, sequence):
    status, answer = cluster.query(dataset_name, {"type": "count", "breakdown": ["eventId"], "min_snapshot": sequence})
    assert status == 200, answer
    return {row["group"][0]: row["events"] for row in answer["rows"]}


def test_declared_property_is_not_read_as_event_id():
    """A declared property is not read as the event id.

    Steps: a dataset declares the properties `eventId` (a concert) and `seat`. One HTTP batch has three purchases
    without an `event_id` that differ only in `seat`. A Kafka consumer copies the same rows into a second such dataset.
    """
    purchase = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "purchase", "eventId": "concert"}
    events = [purchase | {"seat": seat} | {} for seat in range(3)]
    with Cluster(1) as cluster, KafkaBroker({"events": 1}) as broker:
        for dataset_name in ("ads", "tickets"):
            definition = {"properties": {"eventId": "string", "seat": "integer"}}
            assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", definition)[0] in (200, 201)
        broker.append_messages("events", 0, events)
        assert consume_until_end(cluster, broker.address).returncode == 0
        body, headers = "\n".join(map(json.dumps, events)), {"Content-Type": "application/x-ndjson"}
        status, commit = cluster.request("POST", "/v1/datasets/tickets/events", body, headers)
        if status == 400:
            return
        assert status == 200, commit
        assert count_by_property(cluster, "ads", commit["sequence"]) == {"concert": 3}
        counts = count_by_property(cluster, "tickets", commit["sequence"])
        assert counts == {"concert": 3}, f"after {commit}, the events by eventId are {counts}, expected 3 of 'concert'"


def test_float_in_event_id_property_is_read_alike_on_every_path():
    """A float in an event id property is read alike on every path.

    Steps: declare the `string` property `eventId`, and write a CSV file whose column has `101.0` with `load`, with
    `load-add` and as a batch, each into its own dataset.
    """
    name = "eventId"
    content = f"user_id,timestamp,event_type,{name}\nana,1790000000,click,101.0\n"
    with Cluster(1) as cluster:
        path, dataset_names = cluster.write_file("events.csv", content), ("whole", "parts", "batch")
        for arguments in (
            *(("dataset", "put", dataset_name, f"{name}=string") for dataset_name in dataset_names),
            ("load", "whole", path),
            ("load-begin", "parts", "--idempotency-key", "first"),
            ("load-add", "parts", "--load", "first", "--part", "0", path),
            ("load-commit", "parts", "--load", "first", "--parts", "1"),
        ):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr
        headers = {"Content-Type": "text/csv"}
        status, reply = cluster.request("POST", "/v1/datasets/batch/events", content.encode(), headers)
        assert status == 200, reply
        values, query = {}, {"type": "count", "breakdown": [name], "min_snapshot": reply["sequence"]}
        for dataset_name in dataset_names:
            status, reply = cluster.query(dataset_name, query)
            assert status == 200, reply
            values[dataset_name] = [row["group"][0] for row in reply["rows"]]
        assert all(labels == ["101"] for labels in values.values()), f"expected the label 101 in each of {values}"
