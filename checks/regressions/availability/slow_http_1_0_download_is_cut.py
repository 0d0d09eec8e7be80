"""An HTTP/1.0 download is cut off although its client reads without a pause, and nothing else needs its memory.

Steps: one idle node has events whose CSV export takes 13 MB. Request that export over HTTP/1.0, read 2 KB every 0.1 s for 40 s,
as a program that handles row after row does, and then read the rest at once. With --control, the request is of HTTP/1.1.

Got: the connection closes after about 4 MB.
Expected: the whole file. docs/limits.md: such a response is "aborted if unread for 30 s".

Cause: `ResponseBudget::buffer_body` (crates/server/src/http/response_length.rs) ends the body if no chunk is taken for 30 s. The
kernel reports a socket as writable only once a third of its send buffer of up to 4 MB is free, so a reader of less than about
40 KB/s shows no progress. Unlike the timeout of HTTP/1.1, this one also applies when no other request waits.
"""

import http.client
import os
import socket
import time
from urllib.parse import urlsplit

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
BATCH_COUNT, BATCH_ROW_COUNT = 3, 10000
SLOW_SECONDS, READ_BYTES, READ_INTERVAL_SECONDS = 40, 2000, 0.1


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"url": "string"}})[0] == 200
        for index in range(BATCH_COUNT):
            rows = (f"u{user},{1790000000 + index},click,{os.urandom(200).hex()}\n" for user in range(BATCH_ROW_COUNT))
            body = "user_id,timestamp,event_type,url\n" + "".join(rows)
            sequence = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        with socket.create_connection(("127.0.0.1", urlsplit(cluster.urls[0]).port), timeout=60) as connection:
            version = "1.1" if IS_CONTROL else "1.0"
            connection.sendall(f"GET {PATH}/export?format=csv HTTP/{version}\r\nHost: localhost\r\n\r\n".encode())
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert response.status == 200
            content, deadline = bytearray(), time.monotonic() + SLOW_SECONDS
            while time.monotonic() < deadline:
                content += response.read(READ_BYTES)
                time.sleep(READ_INTERVAL_SECONDS)
            try:
                content += response.read()
            except http.client.IncompleteRead as error:
                content += error.partial
        row_count, expected_count = content.count(b"\n") - 1, BATCH_COUNT * BATCH_ROW_COUNT
        check(row_count == expected_count, f"got {row_count} of {expected_count} rows, in {len(content)} bytes")


run_case(case)
