"""An erasure of a long list of users stays within `--memory-limit`."""

import hashlib
import time

import duckdb
import pytest

from support.harness import Cluster
from support.memory_watchdog import MemoryWatchdog
from support.node_processes import list_exited_nodes, wait_for_exits

MEMORY_LIMIT_BYTES = 400_000_000
EVENT_COUNT = 20_000_000
USER_COUNT = 500_000
LISTED_USER_COUNT = 1_200_000
ERASED_USER_COUNT = 20_000


def format_user_id(number):
    return hashlib.md5(str(number).encode()).hexdigest()


@pytest.mark.slow
@pytest.mark.parametrize("has_trigger", [True, False])
def test_long_erasure_stays_within_memory_limit(has_trigger):
    """Steps: load 20 million events, and erase 4% of the users with `--users-file`. With the trigger, the file is an
    opt-out list that also has users whom the dataset lacks, so the command sends 293 commits and not 5. The node is killed
    at 1.5 times its limit, and restarted once.
    """
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT_BYTES)]) as cluster:
        events_path = cluster.directory / "events.parquet"
        duckdb.sql(
            f"""COPY (SELECT md5((i // {EVENT_COUNT // USER_COUNT})::text) AS user_id, 'click' AS event_type,
                TIMESTAMP '2026-11-01' + to_seconds(i % 40) AS timestamp, i % 40 AS event_id
                FROM range({EVENT_COUNT}) AS numbers(i)) TO '{events_path}'"""
        )
        watchdog = MemoryWatchdog(cluster, 1.5 * MEMORY_LIMIT_BYTES)
        watchdog.run_command("load", "ads", events_path)
        absent_numbers = range(USER_COUNT, USER_COUNT + LISTED_USER_COUNT - ERASED_USER_COUNT)
        numbers = [*range(ERASED_USER_COUNT), *(absent_numbers if has_trigger else [])]
        users_path = cluster.write_file("users.txt", "\n".join(map(format_user_id, numbers)))
        result = cluster.run_command("erase", "ads", "--users-file", users_path, "--yes", "--retry-timeout", "1s")
        if wait_for_exits(cluster, 30):
            cluster.restart_nodes(0)
            time.sleep(30)
            pytest.fail(
                f"expected at most {watchdog.max_bytes:.0f} bytes, actual {watchdog.peak_bytes}; "
                f"killed again after a restart: {bool(list_exited_nodes(cluster))}"
            )
        assert result.returncode == 0, result.stderr
        print(f"peak: {watchdog.peak_bytes} bytes")
