"""A file that is written twice at once, with other values of the key, counts once."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.kafka_broker import count_events
from support.tcp_proxy import TcpProxy

ROW_COUNT = 100
DELAYS = [0, 0.001, 0.002, 0.004, 0.006, 0.008, 0.012, 0.016, 0.024, 0.032, 0.05, 0.1]
FIRST_OPTIONS = ["--rename=auction=auction_id", "--rename=request="]
OTHER_OPTIONS = ["--rename=auction=", "--rename=request=auction_id"]


class SynchronizingProxy(TcpProxy):
    """Forwards the commit of a load once a live batch has arrived, and that batch `delay` seconds later."""

    def __init__(self, node_url, delay):
        super().__init__(node_url)
        self.delay, self.has_batch, self.has_commit = delay, threading.Event(), threading.Event()

    def forward_request(self, chunk, node):
        request_line = chunk.partition(b"\r\n")[0]
        if request_line.startswith(b"POST /v1/datasets/ads/events"):
            self.has_batch.set()
            self.has_commit.wait(10)
            time.sleep(self.delay)
        elif request_line.startswith(b"POST ") and b"/commit" in request_line:
            self.has_batch.wait(10)
            self.has_commit.set()
        node.sendall(chunk)


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_ingest_with_other_key_values_adds_nothing_beside_load(cluster, has_trigger):
    """Steps: load a small file in which every row has the key, and ingest it with a `--rename` that gives the key other values.

    Trigger: the batch of `ingest` arrives while the load commits, and not a second later.
    """
    rows = "".join(f"user{index},2026-11-01T10:00:00Z,click,a{index},r{index}\n" for index in range(ROW_COUNT))
    path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,auction,request\n" + rows)
    for delay in DELAYS * 3 if has_trigger else [1, 1, 1]:
        cluster.run_checked_command("dataset", "put", "ads", "auction_id=string", "--key", "auction_id")
        with SynchronizingProxy(cluster.urls[0], delay) as proxy, ThreadPoolExecutor() as executor:
            futures = [
                executor.submit(cluster.run_command, command, "ads", path, "--url", proxy.url, *options)
                for command, options in [("load", FIRST_OPTIONS), ("ingest", OTHER_OPTIONS)]
            ]
            exit_codes = [future.result().returncode for future in futures]
        assert 0 in exit_codes
        if (event_count := count_events(cluster)) != ROW_COUNT:
            pytest.fail(f"expected {ROW_COUNT} events, actual {event_count}; delay {delay}, exit codes {exit_codes}")
        assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
