"""Writes of an earlier release that are repeated after the upgrade."""

import io
import json
import zlib
from typing import Any

import pandas as pd
import pyarrow
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from userseq import Client, RequestError

from support.harness import Cluster, get_binary_path, wait_until
from support.purge_status import force_catalog_checkpoint

PATH = "/v1/datasets/ads"


def create_frame(row_count):
    return pd.DataFrame(
        {"user_id": range(row_count), "timestamp": 1790000000, "event_type": pd.Categorical(["view"] * row_count)}
    )


def load_as_released_client(cluster, dataset_name, frame):
    """Send `frame`, which is below 32 MiB, as one slice. Return the sequence of the commit."""
    table = pa.RecordBatchReader.from_stream(frame).read_all().replace_schema_metadata().combine_chunks()
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    body, path = bytes(sink.getvalue()), f"/v1/datasets/{dataset_name}/loads"
    request = {"dataset": {"properties": {}}, "fingerprint": zlib.crc32(body)}
    path += f"/{cluster.request('POST', path, request, {'Idempotency-Key': 'night'})[1]['load_id']}"
    headers = {"Content-Type": "application/vnd.apache.arrow.stream"}
    status, reply = cluster.request("PUT", f"{path}/parts/0/attempts/1/slices/0", body, headers)
    assert status == 200, reply
    cluster.request("PUT", f"{path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": len(frame)})
    return cluster.request("POST", f"{path}/commit")[1]["sequence"]


@pytest.mark.releases
def test_keyed_python_load_can_be_repeated():
    """A keyed Python load can be repeated.

    Steps: on the released build, load two pandas frames with keys, by the requests of its Python client. One is
    filtered, so its index is no range; the other has 1,100,000 rows. Upgrade, and repeat both loads.
    """
    frames = {"filtered": create_frame(10).iloc[[0, 1, 5]], "large": create_frame(1_100_000)}
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        sequences = {name: load_as_released_client(cluster, name, frame) for name, frame in frames.items()}
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        outcomes = {}
        with Client(cluster.urls) as client:
            for name, frame in frames.items():
                try:
                    outcomes[name] = client.load(name, frame, idempotency_key="night").sequence
                except RequestError as error:
                    outcomes[name] = str(error)
        assert outcomes == sequences, f"the repeated loads gave {outcomes}, expected the sequences {sequences}"


def send_requests(cluster, path, key, user_id="ana"):
    """Return the sequence of a batch and the id of a load that have `key`, or the statuses of their failures."""
    body = f"user_id,timestamp,event_type\n{user_id},2026-11-01,click\n"
    batch = cluster.request("POST", f"{path}/events", body, {"Content-Type": "text/csv", "Idempotency-Key": key})
    load = cluster.request("POST", f"{path}/loads", {}, {"Idempotency-Key": key})
    return [(field, reply.get(field), status) for field, (status, reply) in (("sequence", batch), ("load_id", load))]


@pytest.mark.releases
def test_keys_of_two_upgraded_datasets_do_not_collide():
    """The keys of two upgraded datasets do not collide.

    Steps: release 0.3.0 creates three datasets, and commits a batch and begins a load with a
    key. After the upgrade, repeat both. Then send 100 batches and begin 100 loads in each dataset, with numbers of five
    digits as keys.
    """
    paths = [f"/v1/datasets/ads-{index}" for index in range(3)]
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        for path in paths:
            assert cluster.request("PUT", path, {})[0] == 200
        first_replies = send_requests(cluster, paths[0], "monday")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        replies = send_requests(cluster, paths[0], "monday")
        assert replies == first_replies, f"expected {first_replies} for the repeats, got {replies}"
        status = send_requests(cluster, paths[0], "monday", "bob")[0][2]
        assert status == 409, f"expected 409 for other events, got {status}"
        earlier_replies = set(first_replies)
        for path in paths:
            for number in range(100):
                key = f"{number // 10}000{number % 10}"
                for reply in send_requests(cluster, path, key):
                    assert reply[2] == 200 and reply not in earlier_replies, f"key {key} of {path} got {reply}"
                    earlier_replies.add(reply)


def send_batch(cluster: Cluster) -> tuple[int, Any]:
    headers = {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
    return cluster.request("POST", f"{PATH}/events", "user_id,timestamp,event_type\nana,2026-11-01,click\n", headers)


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.stop()
    cluster.binary_path = get_binary_path()
    cluster.start()


@pytest.mark.releases
def test_batch_does_not_enter_dataset_that_was_recreated_before_upgrade():
    """A batch does not enter a dataset that was recreated before the upgrade.

    Steps: release 0.3.0 commits a batch with a key, drops the dataset and creates it again. It
    then completes an erasure, which makes the catalog write a checkpoint. Upgrade, and repeat the batch.
    """
    node_options = ["--flush-interval", "2s", "--snapshot-retention", "3s"]
    with Cluster(1, node_options, binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        assert send_batch(cluster)[0] == 200
        assert cluster.request("DELETE", PATH)[0] == 200
        assert cluster.request("PUT", PATH, {})[0] == 200
        force_catalog_checkpoint(cluster)
        upgrade_cluster(cluster)
        status, reply = send_batch(cluster)
        if status == 200:
            count = cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[1]
            pytest.fail(f"expected 409 for the repeat, got {reply}; the new dataset has {count}")
        assert status == 409, f"expected 409 for the repeat, got {status} {reply}"


@pytest.mark.releases
def test_batch_does_not_enter_dataset_that_was_recreated_after_upgrade():
    """A batch does not enter a dataset that was recreated after the upgrade.

    Steps: release 0.3.0 commits a batch with a key. Upgrade, drop the dataset, create it again,
    and repeat the batch within the hour.
    """

    def send_batch(cluster):
        headers = {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
        return cluster.request(
            "POST", f"{PATH}/events", "user_id,timestamp,event_type\nana,2026-11-01,click\n", headers
        )

    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        assert send_batch(cluster)[0] == 200
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        assert send_batch(cluster)[0] == 200
        assert cluster.request("DELETE", PATH)[0] == 200
        assert cluster.request("PUT", PATH, {})[0] == 200
        status, reply = send_batch(cluster)
        assert status == 409, f"expected 409 for the repeat, got {status} {reply}"


def put_property(cluster, property_type):
    assert cluster.request("PUT", PATH, {"properties": {"plan": property_type}})[0] == 200


@pytest.mark.releases
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="The repeat of a batch of release 0.3.0 is refused if that release has since made a `string` of a "
    "property with only `NULL`",
)
def test_batch_can_be_repeated_after_its_property_got_type():
    """A batch can be repeated after its property got a type.

    Steps: release 0.3.0 commits a keyed batch with `NULL` in an `unknown` property, and declares
    that a `string`. Upgrade, and repeat the batch.
    """
    headers = {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
    request = ("POST", f"{PATH}/events", "user_id,timestamp,event_type,plan\nana,2026-11-01,click,NULL\n", headers)
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        put_property(cluster, "unknown")
        sequence = cluster.request(*request)[1]["sequence"]
        put_property(cluster, "string")
        assert cluster.request(*request)[0] == 409
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        put_property(cluster, "string")
        status, reply = cluster.request(*request)
        if reply.get("sequence") != sequence:
            pytest.fail(f"expected sequence {sequence}, got {status} {reply}")


@pytest.mark.releases
def test_batch_with_code_and_two_separators_can_be_repeated():
    """A batch with a code and two separators can be repeated.

    Steps: 0.3.0 commits a semicolon-delimited batch with the integer `01067`, the price `19,99` and the latitude
    `51.05`. Upgrade, and repeat the request with its `Idempotency-Key`.
    """
    latitude = "51.05"
    body = f"user_id;timestamp;event_type;postcode;price;latitude\n1;1793520000;buy;01067;19,99;{latitude}\n"
    headers = {"Content-Type": "text/csv", "Idempotency-Key": "5f1c9a7e-batch"}
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        properties = {"postcode": "integer", "price": "decimal", "latitude": "decimal"}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        status, first_reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
        assert status == 200, first_reply
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
        assert status == 200 and reply["sequence"] == first_reply["sequence"], f"the repeat got {status}: {reply}"


@pytest.mark.releases
def test_batch_with_float_tie_can_be_repeated():
    """A batch with a float tie can be repeated.

    Steps: release 0.3.0 commits a batch with the float32 2097152.25. Upgrade, and repeat it with
    its key.
    """

    def send_batch(cluster):
        costs = pyarrow.array([2097152.25], pyarrow.float32())
        table = pyarrow.table({"user_id": ["ana"], "timestamp": ["2026-11-01"], "event_type": ["buy"], "cost": costs})
        output = pyarrow.BufferOutputStream()
        with pyarrow.ipc.new_stream(output, table.schema) as writer:
            writer.write_table(table)
        headers = {"Content-Type": "application/vnd.apache.arrow.stream", "Idempotency-Key": "batch-of-floats"}
        return cluster.request("POST", "/v1/datasets/ads/events", output.getvalue().to_pybytes(), headers)

    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] == 200
        expected = send_batch(cluster)
        assert expected[0] == 200, expected
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        reply = send_batch(cluster)
        assert reply == expected, f"the repeat got {reply}"


@pytest.mark.releases
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="The repeat of a keyed batch of 0.3.0 gets 400 if a `string` property has a float32 of at least 2^24",
)
def test_batch_with_large_float32_label_can_be_repeated():
    """A batch with a large float32 label can be repeated.

    Steps: 0.3.0 commits a keyed Parquet batch whose `campaign` is the float32 123456792. Upgrade, and repeat the batch.
    """
    headers = {"Content-Type": "application/vnd.apache.parquet", "Idempotency-Key": "batch-of-release-0-3-0"}
    campaigns, body = pa.array([123456792.0], pa.float32()), io.BytesIO()
    columns = {"user_id": ["ana"], "timestamp": ["2026-11-01"], "event_type": ["click"], "campaign": campaigns}
    pq.write_table(pa.table(columns), body)
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"campaign": "string"}})[0] == 200
        status, first_reply = cluster.request("POST", "/v1/datasets/ads/events", body.getvalue(), headers)
        assert status == 200, first_reply
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body.getvalue(), headers)
        if reply.get("sequence") != first_reply["sequence"]:
            pytest.fail(f"the repeat got {status}: {reply}")


VALUES = {"integer": ["1.23457E+11"], "decimal": ["1.250", "12.750.000"]}


def send_batches(cluster):
    replies = []
    for column, values in VALUES.items():
        body = f"user_id,timestamp,event_type,{column}\n" + "".join(f"ana,2026-11-01,buy,{value}\n" for value in values)
        headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-of-{column}"}
        replies.append(cluster.request("POST", "/v1/datasets/ads/events", body, headers))
    return replies


@pytest.mark.releases
def test_batch_with_another_reading_can_be_repeated():
    """A batch with another reading can be repeated.

    Steps: release 0.3.0 commits one CSV batch with `1.23457E+11` in an `integer`, and one with
    `1.250` and `12.750.000` in a `decimal`. Upgrade, and repeat both with their keys.
    """
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {name: name for name in VALUES}})[0] == 200
        expected = send_batches(cluster)
        assert [status for status, _ in expected] == [200, 200], expected
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        replies = send_batches(cluster)
        assert replies == expected, f"the repeats got {replies}"


@pytest.mark.releases
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="For an hour after an upgrade, a batch can pass for a repeat of one that 0.3.0 committed in another "
    "dataset with another key",
)
def test_old_key_does_not_match_batch_of_another_dataset():
    """An old key does not match a batch of another dataset.

    Steps: release 0.3.0 creates three datasets, and commits one batch 100 times in the first,
    with numbers of five digits as keys. After the upgrade, do the same in the other two.
    """

    def send_batches(cluster, path, sequences):
        for number in range(100):
            key = f"{number // 10}000{number % 10}"
            body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
            headers = {"Content-Type": "text/csv", "Idempotency-Key": key}
            status, reply = cluster.request("POST", f"{path}/events", body, headers)
            if not (status == 200 and reply["sequence"] not in sequences):
                pytest.fail(f"key {key} of {path} got {reply}")
            sequences.add(reply["sequence"])

    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        paths, sequences = [f"/v1/datasets/ads-{index}" for index in range(3)], set()
        for path in paths:
            assert cluster.request("PUT", path, {})[0] == 200
        send_batches(cluster, paths[0], sequences)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        for path in paths[1:]:
            send_batches(cluster, path, sequences)


def put_properties(cluster, names, property_type):
    assert cluster.request("PUT", PATH, {"properties": dict.fromkeys(names, property_type)})[0] == 200


@pytest.mark.releases
def test_old_key_with_null_words_is_compared_exactly():
    """An old key with null words is compared exactly.

    Steps: release 0.3.0 commits two keyed batches. One has an empty cell in a string. The other
    has `NULL` in five strings and in two `unknown` properties. Upgrade, and declare those two as strings. Reuse the
    first key with `NULL` in place of the empty cell, and repeat the second batch.
    """

    def send_batch(cluster, key, names, value):
        body = f"user_id,timestamp,event_type,event_id,{','.join(names)}\nana,2026-11-01,click,{key}"
        headers = {"Content-Type": "text/csv", "Idempotency-Key": key}
        return cluster.request("POST", f"{PATH}/events", body + f",{value}" * len(names) + "\n", headers)

    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        put_properties(cluster, "ab", "unknown")
        put_properties(cluster, "cdefg", "string")
        assert send_batch(cluster, "reused-key", "c", "")[0] == 200
        first_sequence = send_batch(cluster, "repeated-key", "abcdefg", "NULL")[1]["sequence"]
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        put_properties(cluster, "ab", "string")
        status = send_batch(cluster, "reused-key", "c", "NULL")[0]
        sequence = send_batch(cluster, "repeated-key", "abcdefg", "NULL")[1].get("sequence")
        assert (status, sequence) == (409, first_sequence), (
            f"expected 409 and sequence {first_sequence}, got {status} and sequence {sequence}"
        )


USER_COUNT = 20


def stage_slice(cluster, load_path, index):
    events = [(index, "second"), (index + 1, "first")]
    rows = [
        f"user-{user},2026-11-01,click,{event_id},{copy}\n" for user in range(USER_COUNT) for event_id, copy in events
    ]
    body = "user_id,timestamp,event_type,event_id,copy\n" + "".join(rows)
    path = f"{load_path}/parts/0/attempts/1/slices/{index}"
    wait_until(lambda: cluster.request("PUT", path, body, {"Content-Type": "text/csv"})[0] == 200, 30, "the slice")


@pytest.mark.releases
def test_unfinished_part_keeps_its_input_order():
    """An unfinished part keeps its input order.

    Steps: release 0.3.0 stages slices while a node is down. Each conflicts with the next one,
    and there are enough for the nodes to merge their files. Upgrade, repeat every second slice, add more, and commit.
    """
    legacy_slice_count = 200
    slice_count = 300
    with Cluster(binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"copy": "string"}})[0] == 200
        load_path = f"{PATH}/loads/{cluster.request('POST', PATH + '/loads', {})[1]['load_id']}"
        cluster.kill_nodes(2)
        for index in range(legacy_slice_count):
            stage_slice(cluster, load_path, index)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        repeated_indexes = range(0, legacy_slice_count, 2)
        for index in [*repeated_indexes, *range(legacy_slice_count, slice_count)]:
            stage_slice(cluster, load_path, index)
        part = {"attempt": 1, "slice_count": slice_count, "event_count": 2 * USER_COUNT * slice_count}
        assert cluster.request("PUT", f"{load_path}/parts/0", part)[0] == 200
        snapshot = cluster.request("POST", f"{load_path}/commit?on_conflict=keep-first")[1]["sequence"]
        rows = cluster.query("ads", {"type": "count", "breakdown": ["copy"], "min_snapshot": snapshot})[1]["rows"]
        counts = {row["group"][0]: row["events"] for row in rows}
        expected = {"first": USER_COUNT * slice_count, "second": USER_COUNT}
        assert counts == expected, f"expected {expected}, got {counts}"


def wait_for_node(cluster, index):
    wait_until(lambda: cluster.request("GET", f"{PATH}?require_quorum=true", index=index)[0] == 200, 30, "the node")


def count_countries(cluster, snapshot):
    query = {"type": "count", "breakdown": ["country"], "snapshot": snapshot, "cache": False}
    status, reply = cluster.query("ads", query)
    return status == 200 and json.dumps([[row["group"][0], row["events"]] for row in reply["rows"]])


@pytest.mark.releases
def test_repeated_old_slice_leaves_replicas_equal():
    """A repeated old slice leaves the replicas equal."""
    parts = [[f"user-{index},2026-11-01,click,NULL\n" for index in range(100)], ["ana,2026-11-01,click,de\n"]]

    def stage_slice(cluster, load_path, part, attempt):
        body = "user_id,timestamp,event_type,country\n" + "".join(parts[part])
        path = f"{load_path}/parts/{part}/attempts/{attempt}/slices/0"
        wait_until(lambda: cluster.request("PUT", path, body, {"Content-Type": "text/csv"})[0] == 200, 30, "the slice")

    with Cluster(binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"country": "unknown"}})[0] == 200
        load_path = f"{PATH}/loads/{cluster.request('POST', PATH + '/loads', {})[1]['load_id']}"
        cluster.kill_nodes(2)
        for part in (0, 1):
            stage_slice(cluster, load_path, part, 1)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_for_node(cluster, 2)
        attempts = [1, 1]
        stage_slice(cluster, load_path, 0, attempts[0])
        for part, rows in enumerate(parts):
            body = {"attempt": attempts[part], "slice_count": 1, "event_count": len(rows)}
            assert cluster.request("PUT", f"{load_path}/parts/{part}", body)[0] == 200
        snapshot = cluster.request("POST", f"{load_path}/commit")[1]["sequence"]
        answers = {wait_until(lambda: count_countries(cluster, snapshot), 30, "an answer")}
        for index in (2, 1):
            cluster.kill_nodes(index)
            answers.add(wait_until(lambda: count_countries(cluster, snapshot), 30, "an answer"))
            cluster.restart_nodes(index)
            wait_for_node(cluster, index)
        assert len(answers) == 1, f"snapshot {snapshot} has the answers {sorted(answers)}"


@pytest.mark.releases
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="The repeat of a CSV slice that release 0.3.0 staged gets 400 after the upgrade, if it has `NA` or `007`",
)
def test_slice_with_another_reading_can_be_repeated():
    """A slice with another reading can be repeated.

    Steps: release 0.3.0 stages a slice with `NA` in an `unknown` property, and one with `007` in
    an `integer`. Upgrade and repeat both, as a client does after a lost reply.
    """
    values = {"unknown": "NA", "integer": "007"}
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        requests = []
        for type_name, value in values.items():
            path = f"/v1/datasets/ads_{type_name}"
            assert cluster.request("PUT", path, {"properties": {"code": type_name}})[0] == 200
            load_path = f"{path}/loads/{cluster.request('POST', f'{path}/loads', {})[1]['load_id']}"
            body = f"user_id,timestamp,event_type,code\nana,2026-11-01,click,{value}\n"
            requests.append(("PUT", f"{load_path}/parts/0/attempts/1/slices/0", body, {"Content-Type": "text/csv"}))
            reply = cluster.request(*requests[-1])
            assert reply[0] == 200, reply
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        replies = [cluster.request(*request) for request in requests]
        statuses = [status for status, _ in replies]
        assert set(statuses) <= {200, 400}, replies
        if statuses != [200, 200]:
            pytest.fail(f"the repeats got {statuses}: {replies}")


def put_table(cluster):
    headers = {"Content-Type": "text/csv", "Idempotency-Key": "plans-of-monday"}
    status, reply = cluster.request("PUT", f"{PATH}/tables/plans?key=user_id", "user_id,plan\nana,free\n", headers)
    assert status == 200, reply
    return reply["sequence"]


@pytest.mark.releases
@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="The repeat of a keyed `PUT` of a table that release 0.3.0 committed is applied again after the upgrade",
)
def test_repeated_table_put_is_not_applied_again():
    """A repeated table `PUT` is not applied again.

    Steps: release 0.3.0 puts a table with a key. Upgrade, and repeat the request.
    """
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        first_sequence = put_table(cluster)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        first_sequence = first_sequence or put_table(cluster)
        sequence = put_table(cluster)
        if sequence != first_sequence:
            pytest.fail(f"expected sequence {first_sequence} for the repeat, got {sequence}")


@pytest.mark.releases
def test_batch_that_no_longer_parses_can_be_repeated():
    """A batch that no longer parses can be repeated.

    Steps: release 0.3.0 commits two keyed batches: `007` in an `integer`, and a column `eventId`
    in a dataset that has such a property. Upgrade and repeat them. Then commit a keyed batch with the `eventId` `abc`
    to another dataset, declare `eventId` an `integer` there, and repeat it.
    """
    columns = {"codes": ("code", "007"), "ids": ("eventId", "abc"), "later": ("eventId", "abc")}

    def put_properties(cluster, dataset_name, properties):
        assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": properties})[0] == 200

    def send_batch(cluster, dataset_name):
        name, value = columns[dataset_name]
        body = f"user_id,timestamp,event_type,{name}\nana,1790000000,click,{value}\n"
        headers = {"Content-Type": "text/csv", "Idempotency-Key": f"the-first-batch-of-{dataset_name}"}
        return cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, headers)

    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        put_properties(cluster, "codes", {"code": "integer"})
        put_properties(cluster, "ids", {"eventId": "string"})
        sequences = {name: send_batch(cluster, name)[1]["sequence"] for name in ("codes", "ids")}
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        put_properties(cluster, "later", {})
        sequences["later"] = send_batch(cluster, "later")[1]["sequence"]
        put_properties(cluster, "later", {"eventId": "integer"})
        replies = {name: send_batch(cluster, name) for name in sequences}
        failures = {name: reply for name, reply in replies.items() if reply[1].get("sequence") != sequences[name]}
        assert not failures, f"repeats of committed batches got {failures}"


@pytest.mark.releases
def test_batch_with_only_na_can_be_repeated():
    """A batch with only `NA` can be repeated.

    Steps: release 0.3.0 commits a keyed batch with `NA` in an `unknown` property. Upgrade and
    repeat it.
    """
    path, headers = "/v1/datasets/ads", {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
    body = f"user_id,timestamp,event_type,price\nana,2026-11-01,click,{'NA'}\n"
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        assert cluster.request("PUT", path, {"properties": {"price": "unknown"}})[0] == 200
        status, first_reply = cluster.request("POST", f"{path}/events", body, headers)
        assert status == 200
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        status, reply = cluster.request("POST", f"{path}/events", body, headers)
        assert reply.get("sequence") == first_reply["sequence"], f"expected {first_reply}, got {status} {reply}"


HEADERS = {"Content-Type": "application/vnd.apache.parquet", "Idempotency-Key": "batch-7f3a91c2"}


def send_writes(cluster, path):
    exit_code = cluster.run_command("load", "ads", path, "--idempotency-key", "night").returncode
    return exit_code, cluster.request("POST", "/v1/datasets/ads/events", path.read_bytes(), HEADERS)[0]


@pytest.mark.releases
def test_write_with_range_index_can_be_repeated():
    """A write with a range index can be repeated.

    Steps: send such a Parquet file to release 0.3.0 as a keyed load and a keyed batch. Upgrade, and repeat both.
    """
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        columns = {"user_id": ["a", "b"], "timestamp": "2026-01-01T00:00:00Z", "event_type": "click"}
        frame = pd.DataFrame(columns, index=pd.RangeIndex(1, 3, name="event_id"))
        path = cluster.directory / "events.parquet"
        frame.to_parquet(path)
        assert send_writes(cluster, path) == (0, 200)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        exit_code, status = send_writes(cluster, path)
        assert (exit_code, status) == (0, 200), f"the repeated load exits with {exit_code}, and the batch gets {status}"


@pytest.mark.releases
def test_keyed_load_can_be_repeated():
    """A keyed load can be repeated.

    Steps: with each earlier release, run `load --idempotency-key monday`. Upgrade in place and repeat it.
    """
    for release in ["0.3.0", "0.2.0"]:
        with Cluster(1, binary_path=get_binary_path(release)) as cluster:
            path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n")
            arguments = ("load", "ads", path, "--idempotency-key", "monday")
            first = cluster.run_command(*arguments)
            assert first.returncode == 0, first.stderr
            cluster.stop()
            cluster.binary_path = get_binary_path()
            cluster.start()
            second = cluster.run_command(*arguments)
            if release == "0.2.0":
                assert second.returncode == 1 and "no fingerprint" in second.stderr, f"{release}: {second.stderr}"
            else:
                assert second.returncode == 0, f"{release}: {second.stderr}"
                sequences = [json.loads(result.stdout)["sequence"] for result in (first, second)]
                assert sequences[0] == sequences[1], f"{release}: the sequences are {sequences}"
