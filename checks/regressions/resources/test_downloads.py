"""Slow and stalled clients, and HTTP/1.0."""

import collections
import contextlib
import http.client
import json
import os
import random
import socket
import threading
import time
import urllib.parse
from urllib.parse import urlparse, urlsplit

import pytest

from support.harness import Cluster, find_free_ports

PATH = "/v1/datasets/ads"


def test_slow_download_completes():
    """A slow download completes.

    Steps: one idle node has events whose CSV export takes 13 MB. Request that export, read 2 KB every 0.1
    s for 40 s, as a program that handles row after row does, and then read the rest at once.
    """
    batch_count = 3
    batch_row_count = 10000
    slow_seconds = 40
    read_bytes = 2000
    read_interval_seconds = 0.1
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"url": "string"}})[0] == 200
        for index in range(batch_count):
            rows = (f"u{user},{1790000000 + index},click,{os.urandom(200).hex()}\n" for user in range(batch_row_count))
            body = "user_id,timestamp,event_type,url\n" + "".join(rows)
            sequence = cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[1]["sequence"]
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        with socket.create_connection(("127.0.0.1", urlsplit(cluster.urls[0]).port), timeout=60) as connection:
            connection.sendall(f"GET {PATH}/export?format=csv HTTP/1.1\r\nHost: localhost\r\n\r\n".encode())
            response = http.client.HTTPResponse(connection)
            response.begin()
            assert response.status == 200
            content, deadline = bytearray(), time.monotonic() + slow_seconds
            while time.monotonic() < deadline:
                content += response.read(read_bytes)
                time.sleep(read_interval_seconds)
            try:
                content += response.read()
            except http.client.IncompleteRead as error:
                content += error.partial
        row_count, expected_count = content.count(b"\n") - 1, batch_count * batch_row_count
        assert row_count == expected_count, f"got {row_count} of {expected_count} rows, in {len(content)} bytes"


DOWNLOAD_QUERY = {"type": "count", "breakdown": ["page"], "limit": 1_000_000, "cache": False, "timeout": "10s"}


def start_download(cluster):
    """Return the connection and the response, of which only the header is read."""
    connection = http.client.HTTPConnection(urllib.parse.urlsplit(cluster.urls[0]).netloc, timeout=60)
    connection.request("POST", "/v1/datasets/ads/query?format=csv", json.dumps(DOWNLOAD_QUERY))
    return connection, connection.getresponse()


@pytest.mark.extended
def test_stalled_download_releases_its_query_memory():
    """A stalled download releases its query memory.

    Steps: three nodes with `--memory-limit 1GB`. Load 400,000 pages. Clients request the count by page as CSV from node
    0 with `"timeout": "10s"`, and stop reading after the header, as `curl | less` or a suspended process does. Two of
    them suffice. For 100 s, send a top-100 count by page to each node in turn.
    """
    event_count = 2_000_000
    page_count = 400_000
    user_count = 200_000
    download_count = 4
    recovery_timeout = 100
    top_pages_query = {"type": "count", "breakdown": ["page"], "limit": 100}
    with Cluster(3, node_options=["--memory-limit", "1GB"]) as cluster:
        rows = "".join(
            f"{row % user_count},{1_780_000_000_000 + row * 250},view,/products/category/item-{row % page_count}\n"
            for row in range(event_count)
        )
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,page\n" + rows)
        cluster.run_checked_command("load", "ads", path)
        assert cluster.query("ads", top_pages_query)[0] == 200
        downloads = []
        for _ in range(download_count):
            downloads.append(start_download(cluster))
        print("download statuses:", [response.status for _, response in downloads])
        deadline, status_counts, success_count = time.monotonic() + recovery_timeout, collections.Counter(), 0
        while success_count < 3 and time.monotonic() < deadline:
            statuses = [cluster.query("ads", top_pages_query, index=index)[0] for index in range(3)]
            status_counts.update(enumerate(statuses))
            success_count = success_count + 1 if statuses == [200] * 3 else 0
            time.sleep(2)
        assert success_count == 3, (
            f"queries were still refused after {recovery_timeout} s; counts by (node, status): "
            f"{dict(sorted(status_counts.items()))}; running queries of node 0: "
            f"{cluster.request('GET', '/v1/queries')[1]['queries']}"
        )


BYTES_PER_SECOND = 100_000
THROTTLED_SECONDS = 45


def forward_bytes(source, target, throttling_deadline):
    with contextlib.suppress(OSError):
        while data := source.recv(BYTES_PER_SECOND // 10):
            target.sendall(data)
            if time.monotonic() < throttling_deadline:
                time.sleep(len(data) / BYTES_PER_SECOND)
    with contextlib.suppress(OSError):
        target.shutdown(socket.SHUT_RDWR)


def run_proxy(listener, node_port):
    deadline = time.monotonic() + THROTTLED_SECONDS
    while True:
        client, node = listener.accept()[0], socket.create_connection(("127.0.0.1", node_port))
        for arguments in ((client, node, 0), (node, client, deadline)):
            threading.Thread(target=forward_bytes, args=arguments, daemon=True).start()


@pytest.mark.extended
def test_steady_download_is_not_aborted_as_stalled():
    """A steady download is not aborted as stalled.

    Steps: one node with `--memory-limit 500MB`, and 800,000 events with 400 random characters each. A proxy forwards
    the responses at 100 kB/s per connection for the first 45 s, and at full speed afterwards. Run `userseq export
    --file-events 100000` through it, with its default of eight threads.
    """
    row_count = 800_000
    with Cluster(1, node_options=["--memory-limit", "500MB"]) as cluster:
        generator, path = random.Random(1), cluster.directory / "events.csv"
        with open(path, "w") as file:
            file.write("user_id,timestamp,event_type,url\n")
            file.writelines(
                f"u{index},2026-11-01,click,/{generator.randbytes(200).hex()}\n" for index in range(row_count)
            )
        result = cluster.run_command("load", "ads", path, "--threads", 1)
        assert result.returncode == 0, result.stderr
        proxy_port = find_free_ports(1)
        listener = socket.create_server(("127.0.0.1", proxy_port))
        threading.Thread(target=run_proxy, args=(listener, urlparse(cluster.urls[0]).port), daemon=True).start()
        options = ["--file-events", 100_000, "--threads", 8, "--url", f"http://127.0.0.1:{proxy_port}"]
        result = cluster.run_command("export", "ads", cluster.directory / "export", *options, timeout=200)
        assert result.returncode == 0, f"export exited with {result.returncode}: {result.stderr}"


class Http10Connection(http.client.HTTPConnection):
    _http_vsn, _http_vsn_str = 10, "HTTP/1.0"


def test_only_streamed_responses_are_refused_over_http_1_0(cluster):
    """HTTP/1.0 cannot mark the end of a body of unknown length."""
    cluster.run_checked_command("dataset", "put", "ads")
    query = json.dumps({"type": "count"})
    for method, path, body, expected_status in [
        ("GET", "/export?format=csv", None, 400),
        ("POST", "/query?format=csv", query, 400),
        ("POST", "/query", query, 200),
        ("GET", "", None, 200),
    ]:
        connection = Http10Connection(cluster.urls[0].removeprefix("http://"), timeout=60)
        connection.request(method, PATH + path, body, {"Host": "localhost"})
        response = connection.getresponse()
        assert response.status == expected_status and response.length is not None
        assert (b"proxy_http_version 1.1" in response.read()) == (expected_status == 400)


def test_failed_export_does_not_look_complete():
    """A failed export does not look complete.

    Steps: request a CSV export, read its first bytes, drop the dataset (any failure of the export will
    do), and read the rest.
    """
    event_count = 400_000
    with Cluster(3, ["--memory-limit", "1GB"]) as cluster:
        rows = "".join(f"{index},1790000000,view,/{index:0100}\n" for index in range(event_count))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,page\n" + rows)
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
        connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=90)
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
        assert row_count == event_count, f"the export ended without an error after {row_count} of {event_count} rows"
