"""One HTTP/1.0 client that stops reading makes every other large HTTP/1.0 download of its node fail, without a time limit.

Steps: one node with `--memory-limit 512MiB` has events whose CSV export takes 26 MB. Request that export over HTTP/1.0 and read
nothing. Repeat the export on other connections for 90 s. With --control, the first client reads its response.

Got: 429 "this node buffers too many responses" for as long as the first connection is open.
Expected: the stalled response is aborted once another needs its memory, as exports and query results are after 30 s
(docs/http-api.md: Export, Queries).

Cause: `ResponseBudget::buffer_body` (crates/server/src/http/response_length.rs) frees a permit only when its chunk is sent. The
export has ended by then, so its own timeout no longer applies.
"""

import os
import socket
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
RETRY_SECONDS = 90


def request_export(cluster):
    connection = socket.create_connection(("127.0.0.1", urlsplit(cluster.urls[0]).port), timeout=60)
    connection.sendall(f"GET {PATH}/export?format=csv HTTP/1.0\r\nHost: localhost\r\n\r\n".encode())
    return connection


def read_response(connection):
    with connection, connection.makefile("rb") as stream:
        return stream.read()


def case():
    with Cluster(1, node_options=["--memory-limit", "512MiB"]) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"url": "string"}})[0] == 200
        for index in range(6):
            rows = "".join(f"u{user},{1790000000 + index},click,{os.urandom(200).hex()}\n" for user in range(10000))
            body = "user_id,timestamp,event_type,url\n" + rows
            sequence = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        first_connection = request_export(cluster)
        assert first_connection.recv(12) == b"HTTP/1.0 200"
        if IS_CONTROL:
            read_response(first_connection)
        deadline = time.monotonic() + RETRY_SECONDS
        while not (response := read_response(request_export(cluster))).startswith(b"HTTP/1.0 200"):
            check(time.monotonic() < deadline, f"after {RETRY_SECONDS} s the export still gets {response[-160:]}")
            time.sleep(5)


run_case(case)
