"""Retries, failover and forks."""

import contextlib
import multiprocessing
import os
import random
import signal
import socket
import threading
import time

import pyarrow as pa
import pytest
import userseq

from support.harness import Cluster
from support.tcp_proxy import TcpProxy


class CuttingProxy(TcpProxy):
    def forward_response(self, chunk, client):
        client.sendall(chunk[: chunk.index(b"\n") + 1])
        raise ConnectionResetError


def test_response_with_truncated_headers_is_retried():
    """A response with truncated headers is retried.

    Steps: the connection to the first of three URLs closes after the status line of the response to `ingest`.
    """
    frame = pa.table({"user_id": ["ana"], "timestamp": ["2026-11-01T10:00:00Z"], "event_type": ["click"]})
    with (
        Cluster() as cluster,
        CuttingProxy(cluster.urls[0]) as proxy,
        userseq.Client([proxy.url, *cluster.urls[1:]]) as client,
    ):
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        try:
            client.ingest("ads", frame)
        except (ValueError, userseq.UserseqError) as error:
            pytest.fail(f"ingest raised {error!r}")


client = None


def count_events(type_number):
    """Return None for an error, which is no wrong answer."""
    try:
        return client.query("ads", {"type": "count", "events": {"event": f"t{type_number}"}, "timeout": "2s"}).rows[0][
            "events"
        ]
    except Exception:
        return None


def test_forked_processes_get_their_own_answers():
    """Forked processes get their own answers.

    Steps: a module-level `Client` sends one request. A `multiprocessing.Pool` with the start method `fork` (the default
    on Linux before Python 3.14) then counts eight event types with it. Event type `tN` has N events.
    """
    type_numbers = list(range(1, 9))
    round_count = 5
    global client
    with Cluster() as cluster:
        rows = "".join(
            f"user{index},2026-11-01T10:00:00Z,t{number}\n" for number in type_numbers for index in range(number)
        )
        assert (
            cluster.run_command(
                "load", "ads", cluster.write_file("events.csv", f"user_id,timestamp,event_type\n{rows}")
            ).returncode
            == 0
        )
        for _ in range(round_count):
            client = userseq.Client(cluster.urls, request_timeout=2, retry_timeout=1)
            assert count_events(1) == 1
            with multiprocessing.get_context("fork").Pool(4) as pool:
                event_counts = pool.map(count_events, type_numbers, chunksize=1)
                pool.close()
                pool.join()
            assert all(count in (number, None) for count, number in zip(event_counts, type_numbers)), (
                f"the counts of t1 to t8 are {event_counts}, expected {type_numbers}"
            )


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


@pytest.mark.extended
def test_429_fails_over_to_next_node():
    """A 429 fails over to the next node.

    Steps: two slow uploads of other clients hold the upload budget of the first node, which then answers 429 "this node
    has too many uploads in progress". The other two nodes are idle. A client with all three URLs calls
    `ingest(add_columns=True)` and `load`.
    """
    frame = pa.table({"user_id": ["ana"], "timestamp": ["2026-11-01T10:00:00Z"], "event_type": ["click"]})
    with Cluster(node_options=["--memory-limit", "1GB"]) as cluster, contextlib.ExitStack() as stack:
        assert cluster.request("PUT", "/v1/datasets/ads", {"identity": {"append": True}})[0] == 200
        for first_byte_count in [MAX_BODY_BYTES - 100, 1 << 20]:
            hold_upload(cluster.first_port, first_byte_count, stack)
        problems = []
        for name, options in [("ingest", {}), ("ingest", {"add_columns": True}), ("load", {})]:
            with userseq.Client(cluster.urls, retry_timeout=15) as client:
                try:
                    getattr(client, name)("ads", frame, **options)
                except userseq.UnavailableError as error:
                    problems.append(f"{name} {options}: {error}")
        assert not problems, "; ".join(problems)


LINK_BYTES_PER_SECOND = 4_000_000


class ThrottlingProxy(TcpProxy):
    def forward_request(self, chunk, node):
        time.sleep(len(chunk) / LINK_BYTES_PER_SECOND)
        node.sendall(chunk)


def test_slow_upload_does_not_time_out():
    """A slow upload does not time out.

    Steps: the link to a healthy node carries 4 MB/s (32 Mbit/s), such as a VPN. `client.load` sends a frame of 30 MB,
    which is one slice.
    """
    row_count = 300_000
    frame = pa.table(
        {
            "user_id": pa.array(range(row_count)),
            "timestamp": ["2026-11-01T10:00:00Z"] * row_count,
            "event_type": ["click"] * row_count,
            "page": [random.randbytes(28).hex() for _ in range(row_count)],
        }
    )
    with Cluster() as cluster, ThrottlingProxy(cluster.urls[0]) as proxy, userseq.Client([proxy.url]) as client:
        try:
            commit = client.load("ads", frame)
        except userseq.UnavailableError as error:
            pytest.fail(f"a load of {frame.nbytes} bytes at {LINK_BYTES_PER_SECOND} bytes per second failed: {error}")
        assert commit.event_count == row_count


@pytest.mark.extended
def test_upload_fails_over_from_paused_node():
    """An upload fails over from a paused node.

    Steps: three nodes. A client has made a request to its first node, which is then paused. It ingests a frame of about
    15 MB.
    """
    row_count = 300_000
    table = pa.table(
        {
            "user_id": [os.urandom(16).hex() for _ in range(row_count)],
            "timestamp": ["2026-11-01"] * row_count,
            "event_type": ["click"] * row_count,
        }
    )
    with Cluster(3, thread_count=1) as cluster:
        client = userseq.Client(cluster.urls)
        client.put_dataset("ads", {})
        cluster.signal_node(client._transport._preferred_index, signal.SIGSTOP)
        time.sleep(8)
        start_time = time.monotonic()
        client.ingest("ads", table)
        elapsed_seconds = time.monotonic() - start_time
        assert elapsed_seconds < 15, f"the batch took {elapsed_seconds:.0f} s, expected under 15"
