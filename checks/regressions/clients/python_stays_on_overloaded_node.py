"""After a 429, the Python client asks the same node again for all of `retry_timeout`, unless the path ends in `/events`.

Steps: two slow uploads of other clients hold the upload budget of the first node, which then answers 429 "this node has too many
uploads in progress". The other two nodes are idle. A client with all three URLs calls `ingest(add_columns=True)` and `load`.
Got: both raise `UnavailableError` "failed on every node", having asked only the first. Plain `ingest` and `userseq load` succeed.
Expected: docs/python.md: "Connection failure, 429 or 503: The next node is tried."
Cause: python/src/userseq/_transport.py:78 moves on only if `path.endswith("/events")`, which `?add_columns=true` and slices do not match.
Control: no slow uploads.
Needs: the Python package `userseq`.
"""

import contextlib
import socket
import threading

import pyarrow as pa
import userseq

from harness import IS_CONTROL, Cluster, check, run_case

MAX_BODY_BYTES = 128 << 20


def hold_upload(port, first_byte_count, stack):
    """Send the first bytes of a body, and then one byte every ten seconds."""
    connection, stop_event = stack.enter_context(socket.create_connection(("127.0.0.1", port))), threading.Event()
    stack.callback(stop_event.set)
    connection.sendall(
        b"POST /v1/datasets/ads/events HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Type: application/x-ndjson\r\n"
        + f"Content-Length: {MAX_BODY_BYTES}\r\n\r\n".encode()
        + b"\n" * first_byte_count
    )

    def send_bytes():
        while not stop_event.wait(10):
            connection.sendall(b"\n")

    threading.Thread(target=send_bytes, daemon=True).start()
    stop_event.wait(1)


def case():
    frame = pa.table({"user_id": ["ana"], "timestamp": ["2026-11-01T10:00:00Z"], "event_type": ["click"]})
    with Cluster(node_options=["--memory-limit", "1GB"]) as cluster, contextlib.ExitStack() as stack:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        for first_byte_count in [] if IS_CONTROL else [MAX_BODY_BYTES - 100, 1 << 20]:
            hold_upload(cluster.first_port, first_byte_count, stack)
        problems = []
        for name, options in [("ingest", {}), ("ingest", {"add_columns": True}), ("load", {})]:
            with userseq.Client(cluster.urls, retry_timeout=15) as client:
                try:
                    getattr(client, name)("ads", frame, **options)
                except userseq.UnavailableError as error:
                    problems.append(f"{name} {options}: {error}")
        check(not problems, "; ".join(problems))


run_case(case)
