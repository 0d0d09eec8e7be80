"""An export over HTTP/1.0, the default of nginx's `proxy_pass`, is refused above 1/16 of the memory limit.

Steps: one node with `--memory-limit 512MiB` has events whose CSV export takes 39 MB. Request that export over HTTP/1.0. With
--control, the request uses HTTP/1.1.

Got: 413 "an HTTP/1.0 response is limited to 33554432 bytes".
Expected: the whole export, as over HTTP/1.1.

Cause: `ResponseBudget::buffer_body` (crates/server/src/http/response_length.rs) buffers the body in memory to learn its length.
"""

import http.client
import os
import socket

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
BATCH_COUNT = 9
USER_COUNT = 10000


def case() -> None:
    with Cluster(1, node_options=["--memory-limit", "512MiB"]) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"url": "string"}})[0] == 200
        for index in range(BATCH_COUNT):
            rows = (f"u{user},{1790000000 + index},click,{os.urandom(200).hex()}\n" for user in range(USER_COUNT))
            body = "user_id,timestamp,event_type,url\n" + "".join(rows)
            status, reply = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})
            assert status == 200, reply
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200
        version = "1.1" if IS_CONTROL else "1.0"
        with socket.create_connection(("127.0.0.1", cluster.first_port), timeout=60) as connection:
            connection.sendall(f"GET {PATH}/export?format=csv HTTP/{version}\r\nHost: localhost\r\n\r\n".encode())
            response = http.client.HTTPResponse(connection)
            response.begin()
            content = response.read()
        check(response.status == 200, f"the export over HTTP/{version} got {response.status} {content[:200]!r}")
        row_count, event_count = len(content.splitlines()) - 1, BATCH_COUNT * USER_COUNT
        check(row_count == event_count, f"expected {event_count} rows, got {row_count}")


run_case(case)
