"""A query fails with `partition_unavailable` if no replica of some partition can answer (docs/guarantees.md)."""

import collections
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster, wait_until

XFAIL = pytest.mark.xfail(raises=pytest.fail.Exception, reason="queries that wait for a silent replica fill the queue")
EVENTS_CSV = "user_id,timestamp,event_type\n" + "".join(f"u{i},2026-11-01T00:00:00Z,click\n" for i in range(500))
DURATION_SECONDS = 12


@pytest.mark.slow
@pytest.mark.parametrize("queries_per_second", [pytest.param(30, marks=XFAIL), 2])
def test_queries_report_paused_partition(queries_per_second):
    with Cluster(6) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", EVENTS_CSV))

        def get_status():
            return cluster.request("GET", "/v1/cluster")[1]

        wait_until(lambda: get_status().get("under_replicated_partitions") == 0, 60, "full replication")
        partition = cluster.request("GET", "/v1/cluster/partitions")[1]["partitions"][0]
        paused_indexes = [cluster.urls.index(url.rstrip("/")) for url in partition["replicas"]]
        running_indexes = [index for index in range(6) if index not in paused_indexes]
        for index in paused_indexes:
            cluster.signal_node(index, signal.SIGSTOP)
        query, futures = {"type": "count", "cache": False}, []
        with ThreadPoolExecutor(queries_per_second * DURATION_SECONDS) as executor:
            for number in range(queries_per_second * DURATION_SECONDS):
                index = running_indexes[number % len(running_indexes)]
                futures.append(executor.submit(cluster.request, "POST", "/v1/datasets/ads/query", query, index=index))
                time.sleep(1 / queries_per_second)
    status_counts = collections.Counter(future.result()[0] for future in futures)
    assert 200 not in status_counts
    if 429 in status_counts:
        pytest.fail(f"statuses: expected only 503, actual {dict(status_counts)}")
