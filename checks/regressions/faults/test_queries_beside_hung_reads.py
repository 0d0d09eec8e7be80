"""Queries continue while the reads from one node's disk hang."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.disk_faults import DiskFaults, requires_column_faults
from support.manual_cluster import ManualCluster

FAULTY_INDEX = 2
QUERY_TIMEOUT_SECONDS = 20


@pytest.mark.extended
@requires_column_faults
@pytest.mark.parametrize(
    ("node_count", "query_count", "interval_seconds"), [(9, 16, 0), (3, 12, 7)], ids=["concurrent", "sequential"]
)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_queries_continue_beside_hung_reads(has_trigger, node_count, query_count, interval_seconds):
    """Steps: restart one node, so that it has not cached a column. Its reads then hang; without the trigger, the whole
    process is paused. Send queries of that column to another node.
    """
    with ManualCluster(node_count, node_options=["--memory-limit", "1GB"]) as cluster:
        faults = DiskFaults(cluster.directory)
        cluster.start_first_nodes(node_count)
        cluster.run_checked_command("generate", cluster.directory / "events", "--events", "2e6")
        cluster.run_checked_command("load", "ads", cluster.directory / "events")
        time.sleep(5)
        cluster.kill_nodes(FAULTY_INDEX)
        cluster.start_node(FAULTY_INDEX, faults.environment)
        cluster.wait_until_healthy(range(node_count))
        time.sleep(5)
        if has_trigger:
            faults.start_hung_reads()
        else:
            cluster.signal_node(FAULTY_INDEX, signal.SIGSTOP)

        def run_query(index):
            time.sleep(index * interval_seconds)
            query = {"type": "count", "breakdown": ["page"], "limit": index + 1}
            return cluster.query("ads", {**query, "timeout": f"{QUERY_TIMEOUT_SECONDS}s"})

        with ThreadPoolExecutor(query_count) as executor:
            failures = [reply for status, reply in executor.map(run_query, range(query_count)) if status != 200]
        if failures:
            pytest.fail(f"expected {query_count} answers, got {len(failures)} failures such as {failures[0]}")
