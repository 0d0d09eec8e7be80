"""Columns such as `eventId`, which are the id unless they are a property."""

import json

import pytest

from support.harness import Cluster
from support.kafka_broker import KafkaBroker, consume_until_end
from support.s3_server import BUCKET_URL, S3Server

HEADER = "user_id,timestamp,event_type"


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


def test_event_id_property_is_inferred_from_all_files(cluster):
    """An event id property is inferred from all files.

    Steps: load both files into a new dataset. `eventId` is 4624 in the first and `ab12` in the second.
    """
    column = "eventId"
    paths = [
        cluster.write_file("a.csv", f"{HEADER},event_id,eventId\nana,2026-11-01,buy,x1,4624\n"),
        cluster.write_file("b.csv", f"{HEADER},{column}\nben,2026-11-01,buy,ab12\n"),
    ]
    result = cluster.run_command("load", "ads", *paths)
    assert result.returncode == 0 or "--rename" in result.stderr, f"the load is refused: {result.stderr.strip()}"


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="The changelog's `--rename eventId=event_id` makes the other columns of a file unknown, if `eventId` is "
    "its only restyled name",
)
def test_renaming_event_id_keeps_other_columns_matching(cluster):
    """Renaming the event id keeps other columns matching.

    Steps: load a file with `user_id`, `eventId` and `Cost ($)`, which fills `cost`. Declare the property `eventId`.
    Load the file with the rename.
    """
    header = "user_id" + ",timestamp,event_type,eventId,Cost ($)"
    path = cluster.write_file("day.csv", f"{header}\nana,2026-11-01,buy,a,5\n")
    cluster.run_command("load", "ads", path).check_returncode()
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"eventId": "string"}})[0] == 200
    result = cluster.run_command("load", "ads", path, "--rename", "eventId=event_id")
    if result.returncode != 0:
        pytest.fail(f"the file is refused: {result.stderr.strip()}")


OPTIONS = ["--rename", "eventId=event_id", "--add-columns"]


def test_renaming_event_id_merges_no_other_columns(cluster):
    """Renaming the event id merges no other columns.

    Steps: a dataset has the properties `eventId` and `clicks`, filled by a load. Load a file with `eventId` and `Clicks
    %`, with --add-columns and the rename that CHANGELOG.md advises. Then load one with the new columns `$os` and `os`.
    """

    def load_row(columns, values, *options):
        path = cluster.write_file("events.csv", f"{HEADER},{columns}\nana,2026-11-01,buy,{values}\n")
        return cluster.run_command("load", "ads", path, *options)

    assert load_row(f"event_id,{'eventId'},clicks", "e1,concert,3").returncode == 0
    results = [load_row("eventId,Clicks %", "e2,50", *OPTIONS), load_row("eventId,$os,os", "e3,a,b", *OPTIONS)]
    errors = [result.stderr.strip() for result in results if result.returncode]
    total = cluster.query("ads", {"type": "count", "sum": "clicks"})[1]["rows"][0]["sum"]
    assert total == 3 and not errors, f"the sum of clicks is {total}, and the errors are {errors}"


def format_event(user_id, event_type, **fields):
    return json.dumps({"user_id": user_id, "timestamp": "2026-11-01", "event_type": event_type, **fields}) + "\n"


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="The first row of an NDJSON file decides whether `eventId` in its other rows is the id, so a purchase "
    "counts twice",
)
def test_first_json_row_does_not_decide_event_id(cluster):
    """The first JSON row does not decide the event id.

    Steps: one producer writes `event_id` and another `eventId`; no row has both. Load a file into a new dataset, with a
    row of the first producer and then a purchase of the second that was delivered twice. Then send a live batch with
    another such purchase.
    """
    click, purchases = format_event("ana", "click", event_id="a"), format_event("ben", "buy", eventId="b") * 2
    path = cluster.write_file("events.ndjson", click + purchases)
    result = cluster.run_command("load", "ads", path)
    if result.returncode != 0:
        assert "eventId" in result.stderr, result.stderr
        return
    body, headers = format_event("cho", "buy", eventId="c") * 2, {"Content-Type": "application/x-ndjson"}
    status, commit = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
    assert status == 200, commit
    query = {"type": "count", "events": {"event": "buy"}, "min_snapshot": commit["sequence"]}
    event_count = cluster.query("ads", query)[1]["rows"][0]["events"]
    properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
    if event_count != 2:
        pytest.fail(f"2 purchases count as {event_count}; the properties are {properties}")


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


def describe_dataset(cluster, name):
    properties = cluster.request("GET", f"/v1/datasets/{name}")[1]["properties"]
    return properties, cluster.query(name, {"type": "count"})[1]["rows"][0]["events"]


def test_ndjson_export_keeps_event_id_property(cluster):
    """An NDJSON export keeps an event id property.

    Steps: clicks have an `event_id`. Ticket sales have none, and `eventId` is their concert; one user buys two seats at
    once. Export the dataset as NDJSON, and load that file into a new dataset.
    """
    user_count = 200
    rows = ["user_id,timestamp,event_type,event_id,eventId,seat", "u0,2026-11-02,sale,,concert-7,B1"]
    for user in range(user_count):
        rows += [f"u{user},2026-11-01,click,c{user},,", f"u{user},2026-11-02,sale,,concert-7,A{user}"]
    assert cluster.run_command("load", "ads", cluster.write_file("a.csv", "\n".join(rows))).returncode == 0
    file_format = "ndjson"
    status, body = cluster.request("GET", f"/v1/datasets/ads/export?format={file_format}")
    assert status == 200, body
    result = cluster.run_command("load", "copy", cluster.write_file(f"export.{file_format}", body))
    assert result.returncode == 0, f"the export is refused: {result.stderr}"
    expected, actual = describe_dataset(cluster, "ads"), describe_dataset(cluster, "copy")
    assert actual == expected, f"the properties and event count are {actual}; expected {expected}"


def test_s3_load_types_event_id_property_from_all_objects():
    """An S3 load types an event id property from all objects.

    Steps: in a.ndjson a row has `event_id` and the `eventId` 5. In b.ndjson one row has `event_id`, and the next only
    the `eventId` "gala". Load both from S3 into a new dataset.
    """
    event = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "sale"}
    files = {"a": [{"event_id": "a", "eventId": 5}], "b": [{"event_id": "b"}, {"eventId": "gala"}]}
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for name, rows in files.items():
            key, content = f"ads/{name}.ndjson", "".join(json.dumps(event | row) + "\n" for row in rows).encode()
            server.objects[key] = content
            cluster.write_file(key, content)
        result = cluster.run_command("load", "ads", f"{BUCKET_URL}/ads/")
        assert result.returncode == 0, f"the load failed: {result.stderr.strip()}"


def test_stray_row_does_not_remove_event_ids(cluster):
    """A stray row does not remove event ids.

    Steps: load a file into a new dataset with --rejected-rows. It has 100 purchases with an `eventId`, each delivered
    twice, and one stray row: (a) an invalid row with both names; (b) a row with an `eventId` and a null `event_id`; (c)
    the reverse.
    """
    stray_rows = {
        "rejected": ({"timestamp": "bad", "eventId": "x"}, {"event_id": "x"}),
        "null_exact": ({"eventId": "x"}, {"event_id": None}),
        "null_restyled": ({"event_id": "x"}, {"eventId": None}),
    }

    def format_event(**fields):
        return json.dumps({"user_id": "ana", "timestamp": "2026-11-01", "event_type": "click", **fields}) + "\n"

    purchases = "".join(format_event(event_type="buy", eventId=f"e{index}") * 2 for index in range(100))
    counts = {}
    for name, (fields, other_name) in stray_rows.items():
        stray_row = format_event(**fields, **other_name)
        path = cluster.write_file(f"{name}.ndjson", purchases + stray_row)
        result = cluster.run_command("load", name, path, "--rejected-rows", cluster.directory / f"{name}.rejected")
        assert result.returncode == 0, result.stderr
        counts[name] = cluster.query(name, {"type": "count", "events": {"event": "buy"}})[1]["rows"][0]["events"]
    assert set(counts.values()) == {100}, f"100 purchases count as {counts}"
