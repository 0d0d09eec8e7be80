"""A late copy of an acknowledged write applies again once its dataset has been dropped and re-created.

Steps: three nodes. Hold back a request with an Idempotency-Key on a connection to node 1, as a stalled network would.
Repeat it on node 0, which acknowledges it. Drop the dataset and create it again. Then deliver the first copy. The requests
are (1) a live batch, (2) `PUT D` and (3) an erasure; for (3) the new dataset gets an event of that user first.
`--control` delivers the late copies before the drop.

Got: (1) the new dataset has the dropped event; (2) it has the dropped dataset's property for good, with its type, so a batch with
a text in it gets 400; (3) the new dataset's acknowledged event is deleted.

Expected: the late copies change nothing. docs/http-api.md: "A request that repeats an Idempotency-Key within an hour, on any
node, commits nothing"; "repeating a POST or DELETE within a day returns the first sequence and spares whatever was committed
since"; "Every other request is safe to repeat as it is".

Cause: the keys of batches (`IdempotencyKey::new(dataset_id, ..)`) and of erasures (`delete_events` in
crates/cluster/src/deletion.rs) include the id that the name has when the copy arrives. `put_dataset` ignores the key.
Release 0.3.0 has (1) and (2); (3) came with the fix of `keyed_erasure_skipped_after_restore`.
"""

import json
import socket
from urllib.parse import urlparse

from harness import IS_CONTROL, Cluster, check, run_case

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
        if IS_CONTROL:
            deliver_copy()
        send_checked(cluster, "DELETE", path)
        send_checked(cluster, "PUT", path, {})
        fill_dataset()
        count_events(cluster, path)
        if not IS_CONTROL:
            deliver_copy()


def count_events(cluster, path):
    sequence = send_checked(cluster, "POST", "/v1/datasets/clock/events", BATCH, {"Content-Type": "text/csv"})[
        "sequence"
    ]
    status, body = cluster.request("POST", path + "/query", {"type": "count", "min_snapshot": sequence}, index=1)
    assert status == 200, body
    return sum(row["events"] for row in body["rows"])


def case():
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
        check(not errors, "; ".join(errors))


run_case(case)
