"""A load over a slow link does not make the loads of other clients fail."""

import threading
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import urllib3
from userseq import Client, Count, UnavailableError

from support.harness import Cluster, wait_until
from support.tcp_proxy import TcpProxy

# Above 1/32 of the node's --memory-limit, which is its budget for slices.
UNTHROTTLED_BYTES = 40 << 20
SLOW_BYTES_PER_SECOND = 125_000


class ThrottlingProxy(TcpProxy):
    """Forwards `UNTHROTTLED_BYTES` at once, which shortens the test, and the rest at `bytes_per_second`."""

    def __init__(self, node_url, bytes_per_second):
        super().__init__(node_url)
        self.bytes_per_second, self.byte_count, self.lock = bytes_per_second, 0, threading.Lock()

    def forward_request(self, chunk, node):
        with self.lock:
            self.byte_count += len(chunk)
        if self.byte_count > UNTHROTTLED_BYTES:
            time.sleep(len(chunk) / self.bytes_per_second)
        node.sendall(chunk)


def build_frame(row_count, column_count):
    indexes, generator = np.arange(row_count), np.random.default_rng(1)
    columns = {"user_id": indexes, "timestamp": indexes + 1_790_000_000, "event_type": ["view"] * row_count}
    properties = {f"value_{index}": generator.integers(0, 2**62, row_count) for index in range(column_count)}
    return pa.table(columns | properties)


@pytest.mark.extended
@pytest.mark.parametrize("bytes_per_second", [SLOW_BYTES_PER_SECOND, 1e9])
def test_small_load_succeeds_beside_slow_load(bytes_per_second):
    """The trigger is a link of 1 Mbit/s for a `userseq load` into another dataset."""
    with (
        Cluster(1, node_options=["--memory-limit", "1GB"]) as cluster,
        ThrottlingProxy(cluster.urls[0], bytes_per_second) as proxy,
        Client(cluster.urls) as client,
    ):
        path = cluster.directory / "events.parquet"
        pq.write_table(build_frame(200_000, 40), path)
        cluster.spawn_process([cluster.binary_path, "load", "history", path, "--url", proxy.url])
        wait_until(lambda: proxy.byte_count > UNTHROTTLED_BYTES, 120, "the upload of a slice")
        try:
            client.load("ads", build_frame(100_000, 1))
        except UnavailableError as error:
            pytest.fail(f"a load of 100,000 rows failed on an idle node: {error}")


@pytest.mark.parametrize("has_length", [True, False])
def test_body_with_pause_is_stored_whole(cluster, has_length):
    """After a second, the node moves the first half of the body to a file."""
    row_count = 200_000
    rows = "".join(f"{index},1790000000,view,{index}\n" for index in range(row_count))
    body = f"user_id,timestamp,event_type,amount\n{rows}".encode()

    def generate_halves():
        yield body[: len(body) // 2]
        time.sleep(3)
        yield body[len(body) // 2 :]

    with Client(cluster.urls) as client:
        client.put_dataset("ads", {"amount": "integer"})
        headers = {"Content-Type": "text/csv"} | ({"Content-Length": str(len(body))} if has_length else {})
        url = f"{cluster.urls[0]}/v1/datasets/ads/events"
        reply = urllib3.request("POST", url, body=generate_halves(), headers=headers, timeout=60, retries=False).json()
        [totals] = client.query("ads", Count(sum="amount", min_snapshot=reply["sequence"])).rows
    assert (totals["events"], totals["sum"]) == (row_count, sum(range(row_count)))
