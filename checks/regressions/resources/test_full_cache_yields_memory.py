"""The column cache gives up its memory before large queries allocate it."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet
import pytest

from support.harness import Cluster

LIMIT_BYTES = 2_000_000_000
EVENT_COUNT = 6_000_000
PROPERTY_NAMES = [f"p{index}" for index in range(40)]
CLIENT_COUNT = 24


def write_events(path):
    generator = numpy.random.default_rng(1)
    timestamps = 1_790_000_000_000_000 + generator.integers(0, 30 * 86_400_000_000, EVENT_COUNT)
    columns = {
        "user_id": generator.integers(0, EVENT_COUNT // 100, EVENT_COUNT),
        "timestamp": pyarrow.array(timestamps, pyarrow.timestamp("us", "UTC")),
        "event_type": pyarrow.array(["click"]).take(numpy.zeros(EVENT_COUNT, int)),
        "event_id": numpy.arange(EVENT_COUNT),
        "group": generator.integers(0, 1_000_000, EVENT_COUNT) << 20,
        **{name: generator.integers(0, 2**56, EVENT_COUNT) for name in PROPERTY_NAMES},
    }
    pyarrow.parquet.write_table(pyarrow.table(columns), path, row_group_size=200_000, use_dictionary=False)


def read_status_bytes(cluster, field_name):
    status = Path(f"/proc/{cluster.pids[0]}/status").read_text()
    return 1024 * int(re.search(rf"^{field_name}:\s+(\d+)", status, re.MULTILINE).group(1))


@pytest.mark.slow
def test_large_queries_beside_full_cache_stay_within_limit():
    """Steps, three times: fill the cache, and send 24 queries with a million groups at once."""
    with Cluster(1, node_options=["--memory-limit", str(LIMIT_BYTES)], thread_count=32) as cluster:
        write_events(cluster.directory / "events.parquet")
        cluster.run_checked_command("load", "ads", cluster.directory / "events.parquet", timeout=800)
        (cluster.directory / "events.parquet").unlink()
        large_query = {"type": "count", "breakdown": ["group"], "sum": "p0", "limit": 10, "cache": False}
        filled_sizes = []
        for _ in range(3):
            for name in PROPERTY_NAMES * 2:
                events = {"where": [{"property": name, "op": "gt", "value": 2**55}]}
                assert cluster.query("ads", {"type": "count", "events": events, "cache": False})[0] == 200
            filled_sizes.append(read_status_bytes(cluster, "RssAnon"))
            with ThreadPoolExecutor(CLIENT_COUNT) as executor:
                replies = executor.map(lambda _: cluster.query("ads", large_query, timeout=70), range(CLIENT_COUNT))
                statuses = [status for status, _ in replies]
            assert 200 in statuses and set(statuses) <= {200, 429}, statuses
        peak_bytes = read_status_bytes(cluster, "VmHWM")
        print(f"resident bytes with a full cache: {filled_sizes}; at the peak: {peak_bytes}; statuses: {statuses}")
        assert peak_bytes <= LIMIT_BYTES
        assert max(filled_sizes) > 0.75 * LIMIT_BYTES, "the cache was not full"
