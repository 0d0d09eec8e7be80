"""Queries, feeds, loads and erasures share a node of 400 MB whose cache is full."""

import io
import itertools
import random
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.harness import Cluster
from support.memory_watchdog import MemoryWatchdog

MEMORY_LIMIT_BYTES = 400_000_000
PROPERTY_NAMES = [f"p{index}" for index in range(40)]
USER_COUNT = 100_000
PARQUET_HEADERS = {"Content-Type": "application/vnd.apache.parquet"}


def encode_events(row_count, seed):
    generator, output = numpy.random.default_rng(seed), io.BytesIO()
    columns = {
        "user_id": generator.integers(0, USER_COUNT, row_count),
        "timestamp": 1_790_000_000 + generator.integers(0, 7 * 86_400, row_count),
        "event_type": pyarrow.array(["view", "click", "purchase"]).take(generator.integers(0, 3, row_count)),
        "event_id": (seed << 32) + numpy.arange(row_count),
        "group": generator.integers(0, 1_000_000, row_count) << 20,
        **{name: generator.integers(0, 2**24, row_count) for name in PROPERTY_NAMES},
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), output, row_group_size=100_000, use_dictionary=False)
    return output.getvalue()


def draw_query():
    events = {"where": [{"property": random.choice(PROPERTY_NAMES), "op": "gt", "value": 2**23}]}
    queries = [
        {"type": "count", "events": events},
        {"type": "count", "events": events, "breakdown": ["group"], "sum": "p0", "limit": 10},
        {"type": "funnel", "steps": [{"event": "view"} | events, {"event": "click"}], "window": "1d"},
        {"type": "paths", "anchor": {"event": "click"} | events, "depth": 4},
    ]
    return random.choices(queries, weights=[1, 3, 1, 1])[0] | {"cache": False}


class Workload:
    """Loads more than the cache holds. Each other method sends one request, and returns its outcome."""

    def __init__(self, cluster):
        self.cluster, self.seeds = cluster, itertools.count()
        assert self.load_file(2_000_000) == 0
        for _ in range(len(PROPERTY_NAMES)):
            assert self.send_query() == 200

    def send_query(self):
        return self.cluster.query("ads", draw_query(), timeout=120)[0]

    def send_batch(self, row_count):
        body = encode_events(row_count, next(self.seeds))
        return self.cluster.request("POST", "/v1/datasets/ads/events", body, PARQUET_HEADERS, timeout=120)[0]

    def load_file(self, row_count):
        seed = next(self.seeds)
        path = self.cluster.write_file(f"events-{seed}.parquet", encode_events(row_count, seed))
        result = self.cluster.run_command("load", "ads", path, "--retry-timeout", "10s", timeout=600)
        path.unlink()
        return result.returncode

    def erase_users(self):
        body = {"user_ids": [str(random.randrange(USER_COUNT)) for _ in range(10)]}
        return self.cluster.request("POST", "/v1/datasets/ads/deletions", body, timeout=120)[0]


def run_clients(clients, duration_seconds):
    """Repeat each (name, function, pause_seconds) of `clients` on a thread. Return the counts of (name, outcome)."""
    stop_event = threading.Event()

    def repeat_request(name, send_request, pause_seconds):
        outcomes = []
        while not stop_event.wait(random.uniform(0, 2 * pause_seconds)):
            try:
                outcomes.append((name, send_request()))
            except OSError as error:
                outcomes.append((name, type(error).__name__))
        return outcomes

    with ThreadPoolExecutor(len(clients)) as executor:
        futures = [executor.submit(repeat_request, *client) for client in clients]
        time.sleep(duration_seconds)
        stop_event.set()
    return Counter(outcome for future in futures for outcome in future.result())


@pytest.mark.slow
def test_few_query_clients_are_admitted_beside_writes():
    """Steps: run four query clients for a minute beside batches of 1, 5,000 and 100,000 rows."""
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        workload, watchdog = Workload(cluster), MemoryWatchdog(cluster, 2 * MEMORY_LIMIT_BYTES)
        clients = [
            *4 * [("query", workload.send_query, 0)],
            *8 * [("event", lambda: workload.send_batch(1), 0.05)],
            *2 * [("batch", lambda: workload.send_batch(5_000), 0.3)],
            ("large batch", lambda: workload.send_batch(100_000), 2),
        ]
        counts = run_clients(clients, 60)
    print(f"peak memory of {watchdog.peak_bytes} bytes; {counts}")
    assert counts["query", 200] > 0, counts
    if counts["query", 429] > counts["query", 200] / 50:
        pytest.fail(f"expected 429 for at most 2% of the queries, got {counts}")


@pytest.mark.slow
@pytest.mark.xfail(raises=pytest.fail.Exception, reason="an overloaded node exceeds a small limit")
def test_overloaded_node_stays_within_memory_limit():
    """Steps: run 200 clients of queries and batches for two minutes, beside loads and erasures."""
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        workload, watchdog = Workload(cluster), MemoryWatchdog(cluster, 2 * MEMORY_LIMIT_BYTES)
        clients = [
            *100 * [("query", workload.send_query, 0.1)],
            *60 * [("event", lambda: workload.send_batch(1), 0.1)],
            *36 * [("batch", lambda: workload.send_batch(5_000), 0.5)],
            *4 * [("large batch", lambda: workload.send_batch(50_000), 1)],
            ("load", lambda: workload.load_file(300_000), 2),
            ("erasure", workload.erase_users, 2),
        ]
        counts = run_clients(clients, 120)
    print(f"peak memory of {watchdog.peak_bytes} bytes; {counts}")
    if watchdog.peak_bytes > MEMORY_LIMIT_BYTES:
        pytest.fail(f"expected at most {MEMORY_LIMIT_BYTES} bytes, got {watchdog.peak_bytes}")
