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

ATTEMPT_COUNT = 10
SENDER_COUNT = 32


def encode_batch(row_count, property_names):
    generator, output = numpy.random.default_rng(0), io.BytesIO()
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
