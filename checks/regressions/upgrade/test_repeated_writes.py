"""Writes of an earlier release that are repeated after the upgrade."""

import json
import zlib

import pandas as pd
import pyarrow as pa
import pytest
from userseq import Client, RequestError

from support.harness import Cluster, get_binary_path, wait_until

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
def test_repeated_python_load_is_refused_and_adds_nothing():
    """A key with the fingerprint of 0.3.0 cannot be compared, so its repeat gets 409 and adds nothing.

    Steps: on the released build, load two pandas frames with keys, by the requests of its Python client. One is
    filtered, so its index is no range; the other has 1,100,000 rows. Upgrade, and repeat both loads.
    """
    frames = {"filtered": create_frame(10).iloc[[0, 1, 5]], "large": create_frame(1_100_000)}
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        sequences = {name: load_as_released_client(cluster, name, frame) for name, frame in frames.items()}
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        with Client(cluster.urls) as client:
            for name, frame in frames.items():
                with pytest.raises(RequestError, match="conflict: the idempotency key was used"):
                    client.load(name, frame, idempotency_key="night")
                answer = cluster.query(name, {"type": "count", "min_snapshot": sequences[name]})[1]
                assert answer["rows"][0]["events"] == len(frame)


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
        assert replies == [("sequence", None, 409), first_replies[1]]
        status = send_requests(cluster, paths[0], "monday", "bob")[0][2]
        assert status == 409, f"expected 409 for other events, got {status}"
        earlier_replies = set(first_replies)
        for path in paths:
            for number in range(100):
                key = f"{number // 10}000{number % 10}"
                for reply in send_requests(cluster, path, key):
                    assert reply[2] == 200 and reply not in earlier_replies, f"key {key} of {path} got {reply}"
                    earlier_replies.add(reply)


VALUES = {"integer": ["1.23457E+11"], "decimal": ["1.250", "12.750.000"]}


def send_batches(cluster):
    replies = []
    for column, values in VALUES.items():
        body = f"user_id,timestamp,event_type,{column}\n" + "".join(f"ana,2026-11-01,buy,{value}\n" for value in values)
        headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-of-{column}"}
        replies.append(cluster.request("POST", "/v1/datasets/ads/events", body, headers))
    return replies


@pytest.mark.releases
def test_old_key_does_not_match_batch_of_another_dataset():
    """An old key does not match a batch of another dataset.

    Steps: release 0.3.0 creates three datasets, and commits one batch 100 times in the first,
    with numbers of five digits as keys. After the upgrade, do the same in the other two. Keys of 0.3.0 collide, so a
    batch may get 409, but never the reply to another one.
    """

    def send_batches(cluster, path, sequences):
        for number in range(100):
            key = f"{number // 10}000{number % 10}"
            body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
            headers = {"Content-Type": "text/csv", "Idempotency-Key": key}
            status, reply = cluster.request("POST", f"{path}/events", body, headers)
            if status != 409:
                assert reply["sequence"] not in sequences, f"key {key} of {path} got {reply}"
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
