"""Forks, cut responses, slow uploads and an overloaded node, against a stub server."""

import json
import multiprocessing
import socket
import threading
import time
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest
import urllib3

from userseq import UnavailableError, _transport
from userseq._transport import Transport


class Handler(BaseHTTPRequestHandler):
    """Replies with the client's port and the size of the body. The first segment of the path selects a fault."""

    protocol_version = "HTTP/1.1"

    def do_POST(self) -> None:
        fault = self.path.split("/")[1]
        time.sleep(1 if fault == "slow" else 0)
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if fault == "cut":
            self.wfile.write(b"HTTP/1.1 200 OK\r\n")
            self.close_connection = True
            return
        content = json.dumps({"port": self.client_address[1], "byte_count": len(body)}).encode()
        self.send_response(429 if fault == "overloaded" else 200)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)


@pytest.fixture
def url() -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def send_body(transport: Transport, path: str = "/path", body: bytes = b"{}") -> dict[str, int]:
    return transport.request_json("POST", path, body, timeout=120)


def test_a_forked_child_opens_its_own_connection(url: str) -> None:
    transport = Transport([url], None, retry_timeout=0)
    parent_port = send_body(transport)["port"]

    def check_port() -> None:
        assert send_body(transport)["port"] != parent_port

    child = multiprocessing.get_context("fork").Process(target=check_port)
    child.start()
    child.join()
    assert (child.exitcode, send_body(transport)["port"]) == (0, parent_port)


def test_a_response_that_ends_within_its_headers_fails_over(url: str) -> None:
    assert send_body(Transport([f"{url}/cut", url], None, retry_timeout=0))["byte_count"] == 2


def test_an_upload_may_outlast_the_connect_timeout(url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_transport, "CONNECT_TIMEOUT_SECONDS", 0.1)
    transport = Transport([f"{url}/slow"], None, retry_timeout=0)
    assert send_body(transport, body=bytes(64 << 20))["byte_count"] == 64 << 20


@pytest.mark.parametrize("path", ["/events?add_columns=true", "/loads/1/parts/0/attempts/1/slices/0"])
def test_a_refused_upload_moves_to_the_next_node(url: str, path: str) -> None:
    assert send_body(Transport([f"{url}/overloaded", url], None, retry_timeout=30), path)["byte_count"] == 2


def test_a_paused_node_is_left_before_the_timeout_and_a_slow_one_is_not(
    url: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(_transport, "PROBE_INTERVAL_SECONDS", 0.01)
    assert send_body(Transport([f"{url}/slow", f"{url}/cut"], None, retry_timeout=0))["byte_count"] == 2
    # The kernel accepts the connections of a listener that never reads.
    with socket.create_server(("127.0.0.1", 0)) as listener:
        paused_url = f"127.0.0.1:{listener.getsockname()[1]}"
        transport = Transport([paused_url, f"{url}/cut"], None, retry_timeout=0)
        with pytest.raises(UnavailableError, match=f"{paused_url}: [^;]*answers no health check"):
            send_body(transport)
        assert send_body(Transport([paused_url, url], None, retry_timeout=0))["byte_count"] == 2


def test_an_upload_leaves_a_paused_node_and_not_a_slow_one(url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(_transport, "PROBE_INTERVAL_SECONDS", 0.01)
    body = bytes(64 << 20)
    transport = Transport([f"{url}/slow", f"{url}/cut"], None, retry_timeout=0)
    assert send_body(transport, body=body)["byte_count"] == len(body)
    with socket.create_server(("127.0.0.1", 0)) as listener:
        paused_url = f"127.0.0.1:{listener.getsockname()[1]}"
        transport = Transport([paused_url, f"{url}/cut"], None, retry_timeout=0)
        with pytest.raises(UnavailableError, match=f"{paused_url}: [^;]*answers no health check"):
            transport.request_json("POST", "/path", body, timeout=15)


def test_the_handshake_of_an_upload_has_the_connect_timeout(url: str, monkeypatch: pytest.MonkeyPatch) -> None:
    timeouts = []

    def record_timeout(connection: urllib3.connection.HTTPSConnection) -> None:
        timeouts.append(connection.timeout)
        raise ConnectionRefusedError

    monkeypatch.setattr(urllib3.connection.HTTPSConnection, "connect", record_timeout)
    with pytest.raises(UnavailableError):
        send_body(Transport([url.replace("http", "https")] * 2, None, retry_timeout=0), body=bytes(1 << 20))
    assert timeouts == [_transport.CONNECT_TIMEOUT_SECONDS] * 2
