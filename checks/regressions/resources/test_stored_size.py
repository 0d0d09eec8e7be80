"""Narrow events without ids take at most 12 bytes each."""

import io
from concurrent.futures import ThreadPoolExecutor

import pandas
import pytest

from support.harness import Cluster, wait_until

EVENT_COUNT = 300_000
MAX_BYTES_PER_EVENT = 12
SMALL_BATCH_FAILURE = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="Each live batch adds a source of 8 bytes to every section that has its rows"
)


def read_gauge(cluster, name):
    lines = cluster.request("GET", "/metrics")[1].decode().splitlines()
    return next(float(line.split()[1]) for line in lines if line.startswith(f"userseq_{name} "))


@pytest.mark.slow
@pytest.mark.parametrize("batch_row_count", [1000, pytest.param(10, marks=SMALL_BATCH_FAILURE)])
def test_compacted_feed_without_ids_is_small(batch_row_count):
    with Cluster(1) as cluster:
        output = cluster.run_checked_command(
            "generate", "-", "--events", EVENT_COUNT, "--bots", 0, "--file-format", "csv"
        ).stdout
        events = pandas.read_csv(io.StringIO(output), dtype=str).drop(columns="event_id").sort_values("timestamp")
        header, *rows = events.to_csv(index=False).splitlines()
        properties = dict.fromkeys(["campaign", "channel", "page", "device"], "string") | {"revenue": "decimal"}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200

        def send_batch(start_index):
            body = "\n".join([header, *rows[start_index : start_index + batch_row_count]])
            status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
            assert status == 200, reply
            return reply["sequence"]

        with ThreadPoolExecutor(32) as executor:
            sequence = max(executor.map(send_batch, range(0, EVENT_COUNT, batch_row_count)))
        _, answer = cluster.query("ads", {"type": "count", "min_snapshot": sequence})
        assert answer["rows"][0]["events"] == EVENT_COUNT
        cluster.run_checked_command("dataset", "compact", "ads")
        wait_until(lambda: read_gauge(cluster, "delta_events") == 0, 60, "the compaction")
        bytes_per_event = read_gauge(cluster, "stored_bytes") / EVENT_COUNT
        if bytes_per_event > MAX_BYTES_PER_EVENT:
            pytest.fail(f"an event takes {bytes_per_event:.1f} bytes, expected at most {MAX_BYTES_PER_EVENT}")
