"""Concurrent live batches keep a node within its memory limit."""

import io
import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.harness import Cluster

LIMIT_BYTES = 400_000_000
BATCH_COUNT = 12
ROW_COUNT = 40_000
PROPERTY_NAMES = [f"p{index}" for index in range(40)]


def encode_batch(batch_index):
    """Return about 13 MB of Parquet."""
    generator, output = numpy.random.default_rng(batch_index), io.BytesIO()
    columns = {
        "user_id": generator.integers(0, 10_000, ROW_COUNT),
        "timestamp": 1_790_000_000 + generator.integers(0, 86_400, ROW_COUNT),
        "event_type": ["click"] * ROW_COUNT,
        "event_id": numpy.arange(ROW_COUNT) + batch_index * ROW_COUNT,
        **{name: generator.integers(0, 2**56, ROW_COUNT) for name in PROPERTY_NAMES},
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), output, use_dictionary=False)
    return output.getvalue()


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_wide_batches_stay_within_limit(has_trigger):
    """Steps, three times: send 12 batches of 44 columns. The trigger is that they are sent at once."""
    bodies, headers = list(map(encode_batch, range(BATCH_COUNT))), {"Content-Type": "application/vnd.apache.parquet"}
    with Cluster(1, node_options=["--memory-limit", str(LIMIT_BYTES)], thread_count=4) as cluster:
        cluster.run_checked_command("dataset", "put", "ads", *(f"{name}=integer" for name in PROPERTY_NAMES))
        for _ in range(3):
            with ThreadPoolExecutor(BATCH_COUNT if has_trigger else 1) as executor:
                replies = executor.map(
                    lambda body: cluster.request("POST", "/v1/datasets/ads/events", body, headers), bodies
                )
                statuses = {status for status, _ in replies}
            assert statuses <= {200, 429}, statuses
        status_text = Path(f"/proc/{cluster.pids[0]}/status").read_text()
        peak_bytes, file_bytes = (
            1024 * int(re.search(rf"{name}:\s+(\d+)", status_text)[1]) for name in ["VmHWM", "RssFile"]
        )
        print(f"{peak_bytes=}, {file_bytes=}")
        if peak_bytes - file_bytes > LIMIT_BYTES:
            pytest.fail(f"expected at most {LIMIT_BYTES} bytes besides mapped files, actual {peak_bytes - file_bytes}")
