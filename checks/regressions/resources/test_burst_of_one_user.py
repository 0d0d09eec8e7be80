"""A burst of one user's live events keeps its replicas within their memory limit."""

import io
import time
from concurrent.futures import ThreadPoolExecutor

import numpy
import pyarrow
import pytest

from support.harness import Cluster, wait_until
from support.memory_watchdog import MemoryWatchdog

OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="The replicas of one user exceed the limit during a burst"
)
LIMIT_BYTES = 400_000_000
NODE_COUNT = 48
BATCH_COUNT = 500
ROW_COUNT = 20_000
HEADERS = {"Content-Type": "application/vnd.apache.arrow.stream"}


def encode_batch(batch_index, has_one_user):
    """Return about 1 MB of Arrow."""
    event_ids, output = numpy.arange(ROW_COUNT) + batch_index * ROW_COUNT, io.BytesIO()
    values = numpy.random.default_rng(batch_index).integers(10**7, 10**8, ROW_COUNT)
    columns = {
        "user_id": event_ids * 0 if has_one_user else event_ids // 20,
        "timestamp": pyarrow.array(1_790_000_000_000 + event_ids, pyarrow.timestamp("ms", "UTC")),
        "event_type": ["click"] * ROW_COUNT,
        "event_id": event_ids,
        "page": pyarrow.array(values).cast(pyarrow.string()),
    }
    table = pyarrow.table(columns)
    with pyarrow.ipc.new_stream(output, table.schema) as writer:
        writer.write_table(table)
    return output.getvalue()


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_burst_of_one_user_stays_within_limit(has_trigger):
    """Steps: send ten million events to 48 nodes, one batch to each at a time. The trigger is that they have one user."""
    bodies = [encode_batch(index, has_trigger) for index in range(BATCH_COUNT)]
    with Cluster(NODE_COUNT, node_options=["--memory-limit", str(LIMIT_BYTES)], thread_count=1) as cluster:
        cluster.run_checked_command("dataset", "put", "ads", "page=string")
        watchdog = MemoryWatchdog(cluster, float("inf"))

        def commit_batch(index):
            def try_commit():
                path = "/v1/datasets/ads/events"
                status, reply = cluster.request("POST", path, bodies[index], HEADERS, index=index % NODE_COUNT)
                return status == 200 and reply["sequence"]

            return wait_until(try_commit, 120, f"the commit of batch {index}")

        with ThreadPoolExecutor(NODE_COUNT) as executor:
            sequence = max(executor.map(commit_batch, range(BATCH_COUNT)))
        status, reply = cluster.query("ads", {"type": "count", "min_snapshot": sequence}, timeout=70)
        assert (status, reply["rows"][0]["events"]) == (200, BATCH_COUNT * ROW_COUNT), reply
        time.sleep(10)
        print(f"{watchdog.peak_bytes=}")
        if watchdog.peak_bytes > LIMIT_BYTES:
            pytest.fail(f"expected at most {LIMIT_BYTES} bytes of anonymous memory, got {watchdog.peak_bytes}")
