"""The free memory in the allocator's pages of many blocking threads must not use up the headroom of a node."""

import json
import random
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import REPOSITORY_DIRECTORY, Cluster
from support.memory_watchdog import MemoryWatchdog

MEMORY_LIMIT_BYTES = 400_000_000
MAX_BYTES = 0.8 * MEMORY_LIMIT_BYTES
WORKLOAD_SECONDS = 90
QUERY_CLIENT_COUNT = 60
FEED_CLIENT_COUNT = 30
QUERIES = list(json.loads((REPOSITORY_DIRECTORY / "benchmarks/queries.json").read_text()).values())
NDJSON_HEADERS = {"Content-Type": "application/x-ndjson"}


def send_query(cluster):
    return cluster.query("ads", random.choice(QUERIES) | {"cache": False}, timeout=120)[0]


def send_batch(cluster):
    """Send a batch whose random size makes its buffers use all size classes of the allocator."""
    events = (
        {
            "user_id": random.randrange(1000),
            "timestamp": 1_790_000_000 + random.randrange(3600),
            "event_type": "view",
            "event_id": random.getrandbits(60),
            "url": "x" * random.randrange(100),
        }
        for _ in range(int(2 ** random.uniform(0, 11)))
    )
    body = "\n".join(map(json.dumps, events)).encode()
    return cluster.request("POST", "/v1/datasets/feed/events", body, NDJSON_HEADERS, timeout=120)[0]


@pytest.mark.slow
def test_many_clients_with_small_requests_leave_headroom_free():
    """Steps: load 10 million events. Run 60 clients of the benchmark's queries and 30 of small batches for 90 s."""
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT_BYTES)]) as cluster:
        cluster.run_checked_command("generate", cluster.directory / "events", "--events", "10e6", timeout=600)
        cluster.run_checked_command("load", "ads", *(cluster.directory / "events").glob("*.parquet"), timeout=600)
        cluster.run_checked_command("dataset", "put", "feed", "url=string")
        watchdog, end_time = MemoryWatchdog(cluster, 2 * MEMORY_LIMIT_BYTES), time.monotonic() + WORKLOAD_SECONDS

        def repeat_request(send_request):
            counts = Counter()
            while time.monotonic() < end_time:
                counts[send_request.__name__, send_request(cluster)] += 1
                time.sleep(0.3)
            return counts

        clients = QUERY_CLIENT_COUNT * [send_query] + FEED_CLIENT_COUNT * [send_batch]
        with ThreadPoolExecutor(len(clients)) as executor:
            counts = sum(executor.map(repeat_request, clients), Counter())
    print(f"peak memory of {watchdog.peak_bytes} bytes; {counts}")
    assert counts["send_query", 200] > 0, counts
    assert counts["send_batch", 200] > 0, counts
    assert watchdog.peak_bytes <= MAX_BYTES
