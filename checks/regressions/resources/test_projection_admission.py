"""A projection must stay in use after one larger query, and must not be duplicated by a rename."""

import re
import shutil
import statistics
import time

import pytest

from support.harness import Cluster

FULL_REACH = {
    "type": "count",
    "events": {"event": "impression"},
    "breakdown": ["campaign"],
    "limit": 10,
    "cache": False,
}
MONTH_REACH = {**FULL_REACH, "from": "2026-10-27"}


def load_history(cluster, event_count):
    """Load 390 days of generated events, and seal their time windows."""
    events_directory = cluster.directory / "events"
    history_options = ("--days", 390, "--start", "2025-11-01T00:00:00Z", "--events-per-user", 300, "--bots", 0)
    cluster.run_checked_command("generate", events_directory, "--events", event_count, *history_options)
    cluster.run_checked_command("load", "ads", events_directory, timeout=300)
    shutil.rmtree(events_directory)
    assert cluster.request("POST", "/v1/datasets/ads/compact", timeout=200)[0] == 200


def measure_cpu_seconds(cluster, query, run_count):
    """Return the median CPU time of `run_count` executions of `query`."""
    cpu_seconds = []
    for _ in range(run_count):
        status, answer = cluster.query("ads", query, timeout=70)
        assert status == 200, answer
        cpu_seconds.append(answer["stats"]["cpu_seconds"])
        time.sleep(0.2)
    return statistics.median(cpu_seconds)


def get_projection_bytes(cluster):
    metrics = cluster.request("GET", "/metrics")[1].decode()
    return float(re.search(r"^userseq_projection_bytes (\S+)", metrics, re.MULTILINE).group(1))


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_one_query_of_whole_history_does_not_disable_projection(has_trigger):
    """Steps: build the projection of reach over 30 days, run one reach over 390 days (the trigger), and repeat the first."""
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        load_history(cluster, 45_000_000)
        measure_cpu_seconds(cluster, MONTH_REACH, 20)
        expected_seconds = measure_cpu_seconds(cluster, MONTH_REACH, 10)
        measure_cpu_seconds(cluster, FULL_REACH if has_trigger else MONTH_REACH, 1)
        actual_seconds = measure_cpu_seconds(cluster, MONTH_REACH, 30)
        if actual_seconds > 2.5 * expected_seconds:
            pytest.fail(
                f"expected {expected_seconds:.4f} CPU seconds per query as before, got {actual_seconds:.4f} for the next "
                f"30, with {get_projection_bytes(cluster):.0f} bytes of projections in memory"
            )


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_rename_does_not_duplicate_projection(has_trigger):
    """Steps: build the projection of reach by `campaign`, rename that property (the trigger), and repeat the query."""
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        load_history(cluster, 5_000_000)
        measure_cpu_seconds(cluster, FULL_REACH, 20)
        expected_bytes = get_projection_bytes(cluster)
        if has_trigger:
            assert (
                cluster.request("POST", "/v1/datasets/ads/renames", {"from": "campaign", "to": "promotion"})[0] == 200
            )
        measure_cpu_seconds(cluster, {**FULL_REACH, "breakdown": ["promotion" if has_trigger else "campaign"]}, 40)
        actual_bytes = get_projection_bytes(cluster)
        if actual_bytes > 1.5 * expected_bytes:
            pytest.fail(f"expected {expected_bytes:.0f} bytes of projections as before, got {actual_bytes:.0f}")
