"""Rows of a running feed that repeat an ingested file add nothing, also if they arrive while the file commits."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster
from support.kafka_broker import count_events
from support.tcp_proxy import TcpProxy

HEADER = "user_id,timestamp,event_type,cost"
ROWS = [f"user{index},2026-11-01T10:00:00Z,click,1" for index in range(100)]
VIEW = "ana,2026-11-01T10:00:00Z,view,1"
ATTEMPT_COUNT = 10


class ObservingProxy(TcpProxy):
    """Sets `batch_event` when it has forwarded the start of a live batch. It delays nothing."""

    def __init__(self, node_url):
        super().__init__(node_url)
        self.batch_event = threading.Event()

    def forward_request(self, chunk, node):
        node.sendall(chunk)
        if chunk.startswith(b"POST /v1/datasets/ads/events"):
            self.batch_event.set()


def send_batch(cluster, rows):
    body = "".join(f"{line}\n" for line in [HEADER, *rows])
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply


def send_views(cluster, future):
    """Repeat one batch, which adds one event, until `future` is done."""
    while not future.done():
        send_batch(cluster, [VIEW])


@pytest.mark.parametrize("has_trigger", [True, False])
def test_feed_repeats_file_that_is_committing(has_trigger):
    """Steps: a feed without ids sends views. Ingest a file of clicks with ids, and let the feed send the same clicks.

    Trigger: the feed's batch follows that of the file within milliseconds, so that they share a segment of the log.
    """
    with Cluster(3) as cluster, ObservingProxy(cluster.urls[0]) as proxy, ThreadPoolExecutor(2) as executor:
        path = cluster.write_file("clicks.csv", f"{HEADER},event_id\n" + "".join(f"{row},e1\n" for row in ROWS))
        for attempt in range(ATTEMPT_COUNT if has_trigger else 2):
            cluster.run_checked_command("dataset", "put", "ads", "cost=integer")
            send_batch(cluster, [VIEW])
            proxy.batch_event.clear()
            future = executor.submit(cluster.run_command, "ingest", "ads", path, "--url", proxy.url)
            feed_future = executor.submit(send_views, cluster, future)
            assert proxy.batch_event.wait(30)
            time.sleep((1 + attempt % 3) / 1000) if has_trigger else future.result()
            send_batch(cluster, ROWS)
            result = future.result()
            feed_future.result()
            assert result.returncode == 0 or "--append" in result.stderr, result.stderr
            if (event_count := count_events(cluster)) != len(ROWS) + 1:
                pytest.fail(f"attempt {attempt}: expected {len(ROWS) + 1} events, actual {event_count}")
            assert cluster.request("DELETE", "/v1/datasets/ads")[0] == 200
