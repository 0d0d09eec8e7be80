"""Retries and failover, with a faulty proxy in front of a real node."""

import socket
import threading
from collections.abc import Iterator
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, HTTPServer

import pyarrow as pa
import pytest
import urllib3
from conftest import find_free_port

from userseq import Client, RequestError, UnavailableError

FRAME = pa.table({"user_id": [1], "timestamp": [1_800_000_000], "event_type": ["click"]})


@dataclass
class Proxy:
    """Answers the first POST requests with `statuses`. It forwards the others and drops their responses."""

    url: str = ""
    statuses: list[int] = field(default_factory=list)
    lost_sequences: list[int] = field(default_factory=list)


@pytest.fixture
def proxy(node_url: str) -> Iterator[Proxy]:
    state = Proxy()

    class Handler(BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            body = self.rfile.read(int(self.headers["Content-Length"]))
            if state.statuses:
                self.send_error(state.statuses.pop(0))
                return
            headers = {name: self.headers[name] for name in ("Content-Type", "Idempotency-Key")}
            response = urllib3.request("POST", node_url + self.path, body=body, headers=headers, timeout=120)
            state.lost_sequences.append(response.json()["sequence"])

    with HTTPServer(("127.0.0.1", 0), Handler) as server:
        state.url = f"http://127.0.0.1:{server.server_port}"
        threading.Thread(target=server.serve_forever).start()
        yield state
        server.shutdown()


def test_a_lost_acknowledgement_commits_once(client: Client, node_url: str, proxy: Proxy, dataset: str) -> None:
    client.put_dataset(dataset, {})
    failover_client = Client([proxy.url, node_url])
    commit = failover_client.ingest(dataset, FRAME)
    assert failover_client.ingest(dataset, FRAME).sequence > commit.sequence
    assert proxy.lost_sequences == [commit.sequence]


def test_overload_and_unavailability_are_retried(client: Client, proxy: Proxy, dataset: str) -> None:
    client.put_dataset(dataset, {})
    proxy.statuses = [429, 503, 400]
    with pytest.raises(RequestError, match="HTTP status 400"):
        Client(proxy.url, retry_timeout=120).ingest(dataset, FRAME)
    assert proxy.statuses == []


def test_overload_does_not_move_a_query_to_another_node(node_url: str, proxy: Proxy, dataset: str) -> None:
    proxy.statuses = [429, 400]
    with pytest.raises(RequestError, match="HTTP status 400"):
        Client([proxy.url, node_url], retry_timeout=120).query(dataset, {"type": "count"})


def test_a_refused_batch_moves_to_the_next_node_only_after_a_backoff(
    client: Client, node_url: str, proxy: Proxy, dataset: str
) -> None:
    client.put_dataset(dataset, {})
    proxy.statuses = [429, 429, 400]
    with pytest.raises(UnavailableError, match="429"):
        Client([proxy.url, node_url], retry_timeout=0).ingest(dataset, FRAME)
    Client([proxy.url, node_url], retry_timeout=120).ingest(dataset, FRAME)
    assert proxy.statuses == [400]


def test_dead_and_silent_nodes_are_skipped(node_url: str) -> None:
    with socket.create_server(("127.0.0.1", 0)) as silent_listener:
        urls = [f"http://127.0.0.1:{port}" for port in (find_free_port(), silent_listener.getsockname()[1])]
        assert len(Client([*urls, node_url], request_timeout=1, retry_timeout=120).get_cluster()["nodes"]) == 1


def test_the_final_error_names_every_node(proxy: Proxy) -> None:
    proxy.statuses = [503]
    dead_url = f"http://127.0.0.1:{find_free_port()}"
    with pytest.raises(UnavailableError, match=f"{dead_url}.*{proxy.url}.*503"):
        Client([dead_url, proxy.url], retry_timeout=0).ingest("ads", FRAME)
