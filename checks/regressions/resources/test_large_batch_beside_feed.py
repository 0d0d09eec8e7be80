"""A large batch within the documented limits is accepted beside a light feed."""

import io
import itertools
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.harness import Cluster
from support.memory_watchdog import MemoryWatchdog

ATTEMPT_COUNT = 10
SENDER_COUNT = 32
MEMORY_LIMIT_BYTES = 400_000_000
EXCESS_MEMORY = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a sole large body may exceed the free memory")
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a refused body holds no later ones back")


def encode_batch(row_count, property_names, seed=0):
    generator, output = numpy.random.default_rng(seed), io.BytesIO()
    columns = {
        "user_id": generator.integers(0, 100_000, row_count),
        "timestamp": 1_790_000_000 + generator.integers(0, 86_400, row_count),
        "event_type": ["click"] * row_count,
        "event_id": numpy.arange(row_count),
        **{name: generator.integers(0, 100, row_count) for name in property_names},
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), output)
    return output.getvalue()


def send_single_events(cluster, event_ids, stop_event):
    while not stop_event.wait(random.uniform(0, 0.02)):
        body = f"user_id,timestamp,event_type,event_id\nana,1790000000,view,{next(event_ids)}\n"
        cluster.request("POST", "/v1/datasets/feed/events", body, {"Content-Type": "text/csv"})


@pytest.mark.slow
@pytest.mark.parametrize(
    ("row_count", "property_count", "has_feed"),
    [
        (250_000, 1, True),
        (250_000, 1, False),
        (170_000, 75, True),
        (170_000, 75, False),
    ],
)
def test_large_batch_is_accepted_beside_light_feed(row_count, property_count, has_feed):
    """Steps: send one batch ten times to a node of 400 MB. The trigger is a feed of single events to another dataset."""
    property_names = [f"p{index}" for index in range(property_count)]
    body, headers = encode_batch(row_count, property_names), {"Content-Type": "application/vnd.apache.parquet"}
    event_ids, stop_event, errors = itertools.count(), threading.Event(), []
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster, ThreadPoolExecutor(SENDER_COUNT) as executor:
        for dataset_name in ["ads", "feed"]:
            cluster.run_checked_command("dataset", "put", dataset_name, *(f"{name}=integer" for name in property_names))
        for _ in range(SENDER_COUNT if has_feed else 0):
            executor.submit(send_single_events, cluster, event_ids, stop_event)
        try:
            for _ in range(ATTEMPT_COUNT):
                time.sleep(1)
                status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
                assert status in {200, 429}, reply
                errors += [reply["error"]["message"]] if status == 429 else []
        finally:
            stop_event.set()
    print(f"{len(errors)} refusals beside {next(event_ids)} events")
    if len(errors) > ATTEMPT_COUNT / 3:
        pytest.fail(f"expected 429 for at most a third of {ATTEMPT_COUNT} attempts, got {len(errors)}: {set(errors)}")


def send_batches(cluster, body, stop_event):
    while not stop_event.wait(random.uniform(0, 0.02)):
        cluster.request("POST", "/v1/datasets/feed/events", body, {"Content-Type": "application/vnd.apache.parquet"})


@pytest.mark.slow
@pytest.mark.parametrize("feed_row_count", [pytest.param(15_000, marks=OPEN_BUG), 1])
def test_wide_batch_is_accepted_beside_feed_of_batches(feed_row_count):
    """Steps: send one batch ten times to a node of 400 MB. The trigger is a feed whose batches take over 4 MiB each."""
    property_names = [f"p{index}" for index in range(75)]
    body, headers = encode_batch(170_000, property_names), {"Content-Type": "application/vnd.apache.parquet"}
    feed_body, stop_event, errors = encode_batch(feed_row_count, property_names), threading.Event(), []
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster, ThreadPoolExecutor(4) as executor:
        for dataset_name in ["ads", "feed"]:
            cluster.run_checked_command("dataset", "put", dataset_name, *(f"{name}=integer" for name in property_names))
        for _ in range(4):
            executor.submit(send_batches, cluster, feed_body, stop_event)
        try:
            for _ in range(ATTEMPT_COUNT):
                time.sleep(1)
                status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
                assert status in {200, 429}, reply
                errors += [reply["error"]["message"]] if status == 429 else []
        finally:
            stop_event.set()
    if len(errors) > ATTEMPT_COUNT / 3:
        pytest.fail(f"expected 429 for at most a third of {ATTEMPT_COUNT} attempts, got {len(errors)}: {set(errors)}")


@pytest.mark.slow
@pytest.mark.parametrize("row_count", [pytest.param(170_000, marks=EXCESS_MEMORY), 20_000])
def test_wide_batch_stays_within_memory_limit(row_count):
    """Steps: fill the cache of a node of 400 MB, and send eight batches beside a feed. The trigger is their size."""
    property_names = [f"p{index}" for index in range(75)]
    event_ids, stop_event, seeds = itertools.count(), threading.Event(), itertools.count()

    def send_batch(batch_row_count):
        body = encode_batch(batch_row_count, property_names, next(seeds))
        headers = {"Content-Type": "application/vnd.apache.parquet"}
        assert cluster.request("POST", "/v1/datasets/ads/events", body, headers)[0] in {200, 429}

    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster, ThreadPoolExecutor(SENDER_COUNT) as executor:
        for dataset_name in ["ads", "feed"]:
            cluster.run_checked_command("dataset", "put", dataset_name, *(f"{name}=integer" for name in property_names))
        for _ in range(25):
            send_batch(50_000)
        cluster.request("POST", "/v1/datasets/ads/compact", timeout=60)
        watchdog = MemoryWatchdog(cluster, 2 * MEMORY_LIMIT_BYTES)
        for _ in range(SENDER_COUNT // 2):
            executor.submit(send_single_events, cluster, event_ids, stop_event)
        try:
            for _ in range(8):
                for name in property_names:
                    matcher = {"where": [{"property": name, "op": "lt", "value": 50}]}
                    assert cluster.query("ads", {"type": "count", "events": matcher})[0] in {200, 429}
                send_batch(row_count)
        finally:
            stop_event.set()
    print(f"peak memory of {watchdog.peak_bytes} bytes")
    if watchdog.peak_bytes > MEMORY_LIMIT_BYTES:
        pytest.fail(f"expected at most {MEMORY_LIMIT_BYTES} bytes, got {watchdog.peak_bytes}")
