"""The CPU time of an idle node does not grow with the product of its tables and the last day's loads."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from support.harness import Cluster

AUDIENCE_COUNT = 1000
# As many committed loads as twelve hourly refreshes of each audience leave in the catalog.
LOAD_COUNT = 12_000
LOADED_DATASET_COUNT = 16
MAX_IDLE_CORES = 0.3
MEASUREMENT_SECONDS = 15


def get_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_idle_cpu_does_not_grow_with_committed_loads(has_trigger):
    """Steps: save the audiences, and measure the idle node. With the trigger, empty loads have committed before."""
    with Cluster(1, thread_count=3) as cluster:

        def send_checked(method, path, body=None, headers=None):
            status, reply = cluster.request(method, f"/v1/datasets/{path}", body, headers, timeout=120)
            assert status == 200, reply
            return reply

        def commit_empty_load(number):
            path = f"other-{number % LOADED_DATASET_COUNT}/loads"
            send_checked("POST", f"{path}/{send_checked('POST', path)['load_id']}/commit")

        def save_audience(number):
            send_checked("PUT", f"ads/audiences/audience-{number}?owner=analyst-{number}", {"type": "users"})

        for name in ["ads", *(f"other-{number}" for number in range(LOADED_DATASET_COUNT))]:
            send_checked("PUT", name, {})
        send_checked(
            "POST", "ads/events", "user_id,timestamp,event_type\nana,1790000000,view\n", {"Content-Type": "text/csv"}
        )
        with ThreadPoolExecutor(LOADED_DATASET_COUNT) as executor:
            list(executor.map(commit_empty_load, range(LOAD_COUNT if has_trigger else 0)))
            list(executor.map(save_audience, range(AUDIENCE_COUNT)))
        # The new stores flush within this time.
        time.sleep(45)
        start_cpu_seconds = get_cpu_seconds(cluster.pids[0])
        time.sleep(MEASUREMENT_SECONDS)
        idle_cores = (get_cpu_seconds(cluster.pids[0]) - start_cpu_seconds) / MEASUREMENT_SECONDS
        print(f"idle_cores: {idle_cores:.2f}")
        if idle_cores > MAX_IDLE_CORES:
            pytest.fail(f"the idle node uses {idle_cores:.2f} cores, expected at most {MAX_IDLE_CORES}")
