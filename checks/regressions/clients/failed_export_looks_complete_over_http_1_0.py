"""An export that fails midway looks complete to an HTTP/1.0 client, such as nginx with a plain `proxy_pass`.

Steps: request a CSV export over HTTP/1.0, read its first bytes, drop the dataset (any failure of the export will do), and read
the rest. With --control the request is HTTP/1.1.

Got: status 200, whole rows of a part of the events, and an orderly end of the connection, which in HTTP/1.0 marks a complete body.
Expected: a transfer error, or the whole file. docs/http-api.md: "If the export fails midway, the connection is
aborted, so an incomplete file is always a transfer error."

Cause: `stream_file` (crates/server/src/http/download.rs) relies on the missing last chunk. HTTP/1.0 has no chunks, and
`serve_connection` (crates/server/src/listener.rs) closes the socket normally after the error.
"""

import http.client
import time

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 400_000


class Http10Connection(http.client.HTTPConnection):
    _http_vsn, _http_vsn_str = 10, "HTTP/1.0"


def case():
    with Cluster(3, ["--memory-limit", "1GB"]) as cluster:
        rows = "".join(f"{index},1790000000,view,/{index:0100}\n" for index in range(EVENT_COUNT))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,page\n" + rows)
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
        connection_class = http.client.HTTPConnection if IS_CONTROL else Http10Connection
        connection = connection_class(cluster.urls[0].removeprefix("http://"), timeout=90)
        connection.request(
            "GET", "/v1/datasets/ads/export?format=csv", headers={"Host": f"127.0.0.1:{connection.port}"}
        )
        response = connection.getresponse()
        assert response.status == 200, response.status
        assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
        time.sleep(3)
        try:
            row_count = response.read().count(b"\n") - 1
        except (http.client.IncompleteRead, ConnectionError):
            return
        check(row_count == EVENT_COUNT, f"the export ended without an error after {row_count} of {EVENT_COUNT} rows")


run_case(case)
