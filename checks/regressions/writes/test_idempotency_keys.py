"""A key names one write: its repeats commit nothing, and other writes get 409."""

import json
import socket
import threading
import time
from urllib.parse import urlparse

import pyarrow as pa
import pytest
import userseq

from support.harness import Cluster, wait_until
from support.tcp_proxy import TcpProxy

PATH = "/v1/datasets/ads"


class ReplyDroppingProxy(TcpProxy):
    is_deleting = False

    def forward_request(self, chunk, node):
        self.is_deleting |= chunk.startswith(b"DELETE ")
        node.sendall(chunk)

    def forward_response(self, chunk, client):
        if self.is_deleting:
            self.is_deleting = False
            raise ConnectionResetError
        client.sendall(chunk)


def test_deletion_succeeds_after_lost_reply():
    """A deletion succeeds after a lost reply.

    Steps: the connection to the first URL breaks after the node has answered the DELETE request. The command repeats it
    on the next URL.
    """
    with Cluster() as cluster, ReplyDroppingProxy(cluster.urls[0]) as proxy:
        events_path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01T10:00:00Z,view,c1\n"
        )
        table_path = cluster.write_file("campaigns.csv", "campaign,owner\nc1,ana\n")
        for arguments in [
            ("load", "ads", events_path),
            ("table", "put", "ads", "campaigns", table_path, "--key", "campaign"),
            ("report", "save", "ads", "daily", '{"type": "count"}'),
            ("load-begin", "new", events_path, "--idempotency-key", "first"),
        ]:
            cluster.run_checked_command(*arguments)
        problems = []
        for arguments in [
            ("table", "drop", "ads", "campaigns", "--yes"),
            ("report", "delete", "ads", "daily"),
            ("load-abort", "new", "--load", "first"),
        ]:
            outcome = cluster.run_command(
                *arguments, environment={"USERSEQ_URL": ",".join([proxy.url, *cluster.urls[1:]])}
            )
            if outcome.returncode != 0:
                problems.append(f"{arguments[0]}: {outcome.stderr.strip()}")
        assert not problems, "; ".join(problems)


EVENT_COUNT = 100


class DelayingProxy(TcpProxy):
    def __init__(self, node_url):
        super().__init__(node_url)
        self.release_event = threading.Event()

    def forward_request(self, chunk, node):
        self.release_event.wait(60)
        node.sendall(chunk)
        time.sleep(1)

    def release_request(self):
        self.release_event.set()
        time.sleep(8)


@pytest.mark.extended
def test_delayed_request_does_not_undo_later_write():
    """A delayed request does not undo a later write.

    Steps: the link to the first of three URLs delays one request. The Python client times out, and the second node
    acknowledges it. The same client then makes a later change, which is acknowledged too. Then the first request
    reaches its node, one second before the close of its connection does (a proxy or load balancer that queued it).
    1. `drop_table`, then `put_table` under the same name.
    2. `set_time_to_live("1d")`, then `set_time_to_live(None)`, then `load` of events older than a day.
    """
    campaigns = pa.table({"campaign": ["c1"], "owner": ["ana"]})
    events = pa.table(
        {
            "user_id": range(EVENT_COUNT),
            "timestamp": ["2020-11-01T10:00:00Z"] * EVENT_COUNT,
            "event_type": ["click"] * EVENT_COUNT,
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as direct_client:
        direct_client.put_dataset("ads", {"campaign": "string"})
        direct_client.put_table("ads", "campaigns", campaigns, key="campaign")
        problems = []

        with (
            DelayingProxy(cluster.urls[0]) as proxy,
            userseq.Client([proxy.url, *cluster.urls[1:]], request_timeout=3) as client,
        ):
            client.drop_table("ads", "campaigns")
            client.put_table("ads", "campaigns", campaigns, key="campaign")
            assert client.list_tables("ads")
            proxy.release_request()
            if not client.list_tables("ads"):
                problems.append("the table that was put after the drop is gone")

        with (
            DelayingProxy(cluster.urls[0]) as proxy,
            userseq.Client([proxy.url, *cluster.urls[1:]], request_timeout=3) as client,
        ):
            client.set_time_to_live("ads", "1d")
            client.set_time_to_live("ads", None)
            client.load("ads", events)
            assert client.query("ads", userseq.Count()).rows[0]["events"] == EVENT_COUNT
            proxy.release_request()
            event_count = sum(row["events"] for row in client.query("ads", userseq.Count()).rows)
            if event_count != EVENT_COUNT:
                problems.append(
                    f"time_to_live is {client.get_dataset('ads').time_to_live}, and {event_count} of {EVENT_COUNT} events remain"
                )
        assert not problems, "; ".join(problems)


def test_keys_of_two_datasets_do_not_collide():
    """The keys of two datasets do not collide.

    Steps: send one batch 100 times to each of three datasets, with numbers of five digits as keys.
    """
    with Cluster(1) as cluster:
        paths, sequences = [f"/v1/datasets/ads-{index}" for index in range(3)], set()
        for path in paths:
            assert cluster.request("PUT", path, {})[0] == 200
        for path in paths:
            for number in range(100):
                key = f"{number // 10}000{number % 10}"
                body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
                headers = {"Content-Type": "text/csv", "Idempotency-Key": key}
                status, reply = cluster.request("POST", f"{path}/events", body, headers)
                assert status == 200 and reply["sequence"] not in sequences, f"key {key} of {path} got {reply}"
                sequences.add(reply["sequence"])


BATCH = "user_id,timestamp,event_type\nalice,2026-11-01T10:00:00Z,click\n"


def send_checked(cluster, method, path, body=None, headers=None):
    status, reply = cluster.request(method, path, body, headers)
    assert status == 200, (method, path, status, reply)
    return reply


def send_with_late_copy(cluster, path, method, suffix, body, content_type, held_byte_count, fill_dataset=lambda: None):
    send_checked(cluster, "PUT", path, {})
    address, headers = urlparse(cluster.urls[1]), {"Idempotency-Key": "request-1", "Content-Type": content_type}
    lines = [f"{method} {path}{suffix} HTTP/1.1", f"Host: {address.netloc}", f"Content-Length: {len(body)}"]
    request = "\r\n".join([*lines, *(f"{name}: {value}" for name, value in headers.items()), "", body]).encode()
    with socket.create_connection((address.hostname, address.port), timeout=30) as connection:

        def deliver_copy():
            connection.sendall(request[-held_byte_count:])
            assert connection.recv(4096).startswith(b"HTTP/1.1")

        connection.sendall(request[:-held_byte_count])
        send_checked(cluster, method, path + suffix, body, headers)
        send_checked(cluster, "DELETE", path)
        send_checked(cluster, "PUT", path, {})
        fill_dataset()
        count_events(cluster, path)
        deliver_copy()


def count_events(cluster, path):
    sequence = send_checked(cluster, "POST", "/v1/datasets/clock/events", BATCH, {"Content-Type": "text/csv"})[
        "sequence"
    ]
    status, body = cluster.request("POST", path + "/query", {"type": "count", "min_snapshot": sequence}, index=1)
    assert status == 200, body
    return sum(row["events"] for row in body["rows"])


def test_late_copy_does_not_write_to_recreated_dataset():
    """A late copy does not write to a recreated dataset.

    Steps: three nodes. Hold back a request with an Idempotency-Key on a connection to node 1, as a stalled network
    would. Repeat it on node 0, which acknowledges it. Drop the dataset and create it again. Then deliver the first
    copy. The requests are (1) a live batch, (2) `PUT D` and (3) an erasure; for (3) the new dataset gets an event of
    that user first.
    """
    with Cluster(3, thread_count=1) as cluster:
        send_checked(cluster, "PUT", "/v1/datasets/clock", {})
        errors, path = [], "/v1/datasets/batch"
        send_with_late_copy(cluster, path, "POST", "/events", BATCH, "text/csv", 10_000)
        if event_count := count_events(cluster, path):
            errors.append(f"after the late batch the new dataset has {event_count} events, expected 0")

        path, definition = "/v1/datasets/definition", json.dumps({"properties": {"zip": "integer"}})
        send_with_late_copy(cluster, path, "PUT", "", definition, "application/json", 1)
        if properties := send_checked(cluster, "GET", path)["properties"]:
            errors.append(f"after the late PUT the new dataset has the properties {properties}, expected none")

        path, erasure = "/v1/datasets/erasure", json.dumps({"user_ids": ["alice"]})

        def fill_dataset():
            send_checked(cluster, "POST", path + "/events", BATCH, {"Content-Type": "text/csv"})

        send_with_late_copy(cluster, path, "POST", "/deletions", erasure, "application/json", 10_000, fill_dataset)
        if (event_count := count_events(cluster, path)) != 1:
            errors.append(f"after the late erasure the new dataset has {event_count} events, expected 1")
        assert not errors, "; ".join(errors)


def test_repeated_audience_save_returns_first_reply():
    """A repeated `audience save` returns the first reply.

    Steps: save an audience from a query that names its `snapshot`, with an Idempotency-Key. Wait until that snapshot
    has expired (75 s by default, 1 s here). Repeat the request.
    """
    with Cluster(1, node_options=["--snapshot-retention", "1s"], thread_count=1) as cluster:

        def send(method, path, body, headers=None):
            return cluster.request(method, "/v1/datasets/ads" + path, body, headers)

        body, headers = "user_id,timestamp,event_type\nana,1790000000,click\n", {"Content-Type": "text/csv"}
        assert send("PUT", "", {})[0] == 200
        sequence = send("POST", "/events", body, headers)[1]["sequence"]
        query = {
            "type": "users",
            "snapshot": cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]["snapshot"],
        }
        first_response = send("PUT", "/audiences/clickers", query, {"Idempotency-Key": "save"})
        assert first_response[0] == 200, first_response
        wait_until(lambda: cluster.query("ads", query)[0] == 410, 60, "the expiry of the snapshot")
        response = send("PUT", "/audiences/clickers", query, {"Idempotency-Key": "save"})
        assert response == first_response, f"got {first_response}, and then {response}"


def test_repeated_batch_of_null_words_returns_first_reply():
    """A repeated batch of null words returns the first reply.

    Steps: `country` has the type `unknown`. Commit a CSV batch whose only country is `NULL`, with an Idempotency-Key.
    Commit another with `DE`, which makes it a `string`, and repeat the first.
    """
    with Cluster(1, thread_count=1) as cluster:

        def send_country(country):
            body = f"user_id,timestamp,event_type,country\nana,1790000000,click,{country}\n"
            headers = {"Content-Type": "text/csv", "Idempotency-Key": country}
            return cluster.request("POST", "/v1/datasets/ads/events", body, headers)

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"country": "unknown"}})[0] == 200
        first_response = send_country("NULL")
        assert first_response[0] == 200, first_response
        assert send_country("DE")[0] == 200
        response = send_country("NULL")
        assert response == first_response, f"got {first_response}, and then {response}"


def test_repeated_commit_of_replaced_table_returns_its_sequence():
    """The repeated commit of a replaced table returns its sequence.

    Steps, with a short snapshot retention: commit a keyed bulk load of a table. Put the table again, and wait until the
    earlier snapshots have expired (75 s by default). Repeat the commit, as a client does after a lost reply.
    """
    csv_headers = {"Content-Type": "text/csv"}
    with Cluster(1, ["--snapshot-retention", "1s", "--flush-interval", "1s"]) as cluster:

        def send_request(method, path, body=None, headers=None):
            status, reply = cluster.request(method, PATH + path, body, headers)
            assert status == 200, reply
            return reply

        def is_expired_after_commit():
            send_request("POST", "/events", "user_id,timestamp,event_type\nana,1790000000,click\n", csv_headers)
            return cluster.query("ads", {"type": "count", "snapshot": snapshot})[0] == 410

        send_request("PUT", "", {})
        table = {"name": "crm", "key": "user_id", "columns": {"tier": "string"}}
        load_id = send_request("POST", "/loads", {"table": table}, {"Idempotency-Key": "monday"})["load_id"]
        send_request("PUT", f"/loads/{load_id}/parts/0/attempts/1/slices/0", "user_id,tier\nana,old\n", csv_headers)
        send_request("PUT", f"/loads/{load_id}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
        first_reply = send_request("POST", f"/loads/{load_id}/commit")
        table_name = "crm"
        put = send_request("PUT", f"/tables/{table_name}?key=user_id", "user_id,tier\nana,new\n", csv_headers)
        snapshot = send_request("POST", "/query", {"type": "count", "min_snapshot": put["sequence"]})["snapshot"]
        wait_until(is_expired_after_commit, 60, "the snapshot to expire")
        reply = cluster.request("POST", f"{PATH}/loads/{load_id}/commit")
        assert reply == (200, first_reply), f"the repeated commit got {reply}; expected {first_reply}"


def test_repeated_put_keeps_its_first_404():
    """A repeated `PUT` keeps its first 404.

    Steps: send each request with an Idempotency-Key before the dataset exists (404). Create the dataset, and put an
    item of the same name with other content. Send the first request again, as a delayed copy would arrive.
    """
    requests = [
        ("tables/crm?key=user_id", "user_id,tier\na,old\n", "user_id,tier\na,new\nb,new\n"),
        ("audiences/buyers", {"type": "users"}, {"type": "users", "user_filters": [{"event": "purchase"}]}),
        ("reports/daily", {"query": {"type": "count"}}, {"query": {"type": "count", "interval": "day"}}),
    ]
    with Cluster(1) as cluster:
        errors = []
        for index, (suffix, old_body, new_body) in enumerate(requests):
            dataset_path = f"/v1/datasets/ads-{index}"

            def put_item(body, key):
                headers = {"Idempotency-Key": key, "Content-Type": "text/csv"}
                return cluster.request("PUT", f"{dataset_path}/{suffix}", body, headers)[0]

            first_status = put_item(old_body, "old")
            assert cluster.request("PUT", dataset_path, {})[0] == 200
            assert put_item(new_body, "new") == 200
            if (status := put_item(old_body, "old")) != first_status:
                errors.append(f"the copy of PUT {suffix} got {status}, expected {first_status}")
        assert not errors, "; ".join(errors)


def test_table_slice_can_be_repeated_after_its_key_got_type(cluster):
    """A table slice can be repeated after its key got a type.

    Steps: the property `is_paid` is `unknown`. Stage a slice of a table with that key and the row `yes`. A live batch
    with `true` types the property. Send the slice again, as after a lost reply.
    """
    headers = {"Content-Type": "text/csv"}
    assert cluster.request("PUT", PATH, {"properties": {"is_paid": "unknown"}})[0] == 200
    table = {"name": "labels", "key": "is_paid", "columns": {"label": "string"}}
    load_id = cluster.request("POST", f"{PATH}/loads", {"table": table})[1]["load_id"]
    request = ("PUT", f"{PATH}/loads/{load_id}/parts/0/attempts/1/slices/0", "is_paid,label\nyes,paid\n", headers)
    assert cluster.request(*request)[0] == 200
    body = "user_id,timestamp,event_type,is_paid\nana,1790000000,click,true\n"
    assert cluster.request("POST", f"{PATH}/events", body, headers)[0] == 200
    status, reply = cluster.request(*request)
    assert status == 200, f"the unchanged slice got {status} {reply}"


def test_reused_key_is_refused_despite_32_bit_fingerprint_collision():
    """A reused key is refused despite a 32-bit fingerprint collision.

    Steps: send two batches with one key. Their users come from a birthday search.
    """
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        headers, statuses = {"Content-Type": "text/csv", "Idempotency-Key": "monday"}, []
        for user_id in (69677, 131244):
            body = f"user_id,timestamp,event_type,event_id\n{user_id},2026-11-01,click,1\n"
            statuses.append(cluster.request("POST", "/v1/datasets/ads/events", body, headers)[0])
        assert statuses == [200, 409], f"the two batches got {statuses}"


def test_reused_key_is_refused_if_only_null_word_differs():
    """A reused key is refused if only a null word differs.

    Steps, without a fault: declare `name` as a string. Send an event without a name, then one with the name `NULL`
    under the same key.
    """
    with Cluster(1) as cluster:
        path, headers = "/v1/datasets/ads", {"Content-Type": "text/csv", "Idempotency-Key": "monday"}
        assert cluster.request("PUT", path, {"properties": {"name": "string"}})[0] == 200
        header = "user_id,timestamp,event_type,event_id,name\n"
        assert cluster.request("POST", f"{path}/events", f"{header}ana,2026-11-01,click,1,\n", headers)[0] == 200
        body = f"{header}ana,2026-11-01,click,1,NULL\n"
        status, reply = cluster.request("POST", f"{path}/events", body, headers)
        assert status == 409, f"expected 409 for other events, got {status} {reply}"


def create_frame(user_id):
    return pa.table({"user_id": [user_id], "timestamp": ["2026-11-01"], "event_type": ["click"]})


def test_reused_load_key_is_refused_despite_32_bit_fingerprint_collision():
    """A reused load key is refused despite a 32-bit fingerprint collision.

    Steps: load two frames of one row with one key. The second has a user whose id differs from the first by a multiple
    of the CRC-32 polynomial.
    """
    crc_polynomial = 0x1DB710641
    with Cluster(1) as cluster:
        client = userseq.Client(cluster.urls[0])
        client.load("ads", create_frame(2), idempotency_key="monday")
        frame = create_frame(2 ^ crc_polynomial)
        try:
            commit = client.load("ads", frame, idempotency_key="monday")
        except userseq.RequestError as error:
            assert error.code == "conflict", error
            return
        pytest.fail(f"the second load got {commit}")


def test_table_load_refuses_key_that_was_used_with_other_options():
    """A table load refuses a key that was used with other options.

    Steps:
    1. Put the table `campaigns` (key `campaign`, column `advertiser`) as an HTTP bulk load with an `Idempotency-Key`.
    2. Begin a load of `campaigns` with the same key, but with the key column `user_id` and the column `budget`.
    """
    dataset_path = "/v1/datasets/ads"
    key = "refresh"

    with Cluster(3) as cluster:
        send_checked(cluster, "PUT", dataset_path, {"properties": {"campaign": "string"}})
        table = {"name": "campaigns", "key": "campaign", "columns": {"advertiser": "string"}}
        load = send_checked(cluster, "POST", f"{dataset_path}/loads", {"table": table}, {"Idempotency-Key": key})
        load_path = f"{dataset_path}/loads/{load['load_id']}"
        send_checked(
            cluster,
            "PUT",
            f"{load_path}/parts/0/attempts/1/slices/0",
            "campaign,advertiser\nspring,acme\n",
            {"Content-Type": "text/csv"},
        )
        send_checked(cluster, "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
        send_checked(cluster, "POST", f"{load_path}/commit")

        table = {"name": "campaigns", "key": "user_id", "columns": {"budget": "integer"}}
        status, load = cluster.request("POST", f"{dataset_path}/loads", {"table": table}, {"Idempotency-Key": key})
        assert status in (200, 409), (status, load)
        assert status == 409 or not load.get("committed"), f"another table definition got the first commit: {load}"
