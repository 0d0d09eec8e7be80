"""Clients that stop reading a large result keep its memory without a time limit, so other clients' queries get 429.

Promises: `timeout`; a burst at one node gets only its own queries refused; compare where an upload that
    pauses for 30 s is ended.
Steps: three nodes with `--memory-limit 1GB`. Load 400,000 pages. Clients request the count by page as CSV from node 0 with
    `"timeout": "10s"`, and stop reading after the header, as `curl | less` or a suspended process does. Two of them suffice.
    For 100 s, send a top-100 count by page to each node in turn.
Got: that query gets 429 "the running queries use all 500000000 bytes" for as long as the connections are open, mostly at
    the other nodes too. `GET /v1/queries` lists nothing, so an admin cannot cancel the downloads.
Expected: within 100 s the query succeeds on all nodes, because the stalled responses are ended or hold no budget. So it does
    at once if the clients read their results (`--control`).
Cause: the `Encoder` of a flat result (crates/server/src/http/flat_results.rs) holds the `Answer` with its reservation until the
    last chunk is sent, and crates/server/src/listener.rs has no timeout for writes. A scan that meets the full pool is
    `Failure::Final` (crates/cluster/src/query/scanner.rs, `handle_scan_error`), so it does not move to another replica.
"""

import collections
import http.client
import json
import time
import urllib.parse

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT, PAGE_COUNT, USER_COUNT = 2_000_000, 400_000, 200_000
DOWNLOAD_COUNT, RECOVERY_TIMEOUT = 4, 100
DOWNLOAD_QUERY = {"type": "count", "breakdown": ["page"], "limit": 1_000_000, "cache": False, "timeout": "10s"}
TOP_PAGES_QUERY = {"type": "count", "breakdown": ["page"], "limit": 100}


def start_download(cluster):
    """Return the connection and the response, of which only the header is read."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.urls[0]).netloc, timeout=60)
    connection.request("POST", "/v1/datasets/ads/query?format=csv", json.dumps(DOWNLOAD_QUERY))
    return connection, connection.getresponse()


def case():
    with Cluster(3, node_options=["--memory-limit", "1GB"]) as cluster:
        rows = "".join(
            f"{row % USER_COUNT},{1_780_000_000_000 + row * 250},view,/products/category/item-{row % PAGE_COUNT}\n"
            for row in range(EVENT_COUNT)
        )
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,page\n" + rows)
        cluster.run_command("load", "ads", path).check_returncode()
        assert cluster.query("ads", TOP_PAGES_QUERY)[0] == 200
        downloads = []
        for _ in range(DOWNLOAD_COUNT):
            downloads.append(start_download(cluster))
            if IS_CONTROL:
                downloads[-1][1].read()
        print("download statuses:", [response.status for _, response in downloads])
        deadline, status_counts, success_count = time.monotonic() + RECOVERY_TIMEOUT, collections.Counter(), 0
        while success_count < 3 and time.monotonic() < deadline:
            statuses = [cluster.query("ads", TOP_PAGES_QUERY, index=index)[0] for index in range(3)]
            status_counts.update(enumerate(statuses))
            success_count = success_count + 1 if statuses == [200] * 3 else 0
            time.sleep(2)
        check(
            success_count == 3,
            f"queries were still refused after {RECOVERY_TIMEOUT} s; counts by (node, status): "
            f"{dict(sorted(status_counts.items()))}; running queries of node 0: "
            f"{cluster.request('GET', '/v1/queries')[1]['queries']}",
        )


run_case(case)
