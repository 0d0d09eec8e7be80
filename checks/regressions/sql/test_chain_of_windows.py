"""A chain of window functions stays within `--memory-limit`."""

from contextlib import suppress

import psycopg
import pytest

from support.harness import Cluster
from support.memory_watchdog import MemoryWatchdog
from support.sql_oracle import connect

STEP_COUNT = 20
MEMORY_LIMIT_BYTES = 400_000_000


@pytest.mark.slow
@pytest.mark.parametrize("id_length", [13, 12])
@pytest.mark.parametrize("payload", ["user_id", "ARRAY[user_id]"])
def test_chain_of_running_maxima_stays_within_memory_limit(id_length, payload):
    """Each `WITH` query takes the running maximum of the one before it. The trigger is user ids of over 12 bytes."""
    steps = [f"t0 AS (SELECT user_id, event_id, {payload} AS payload, bid FROM ads)"] + [
        f"""t{index + 1} AS (SELECT user_id, event_id, payload,
            max(bid) OVER (PARTITION BY user_id ORDER BY event_id) AS bid FROM t{index})"""
        for index in range(STEP_COUNT)
    ]
    rows = "user_id,timestamp,event_type,event_id,bid\n" + "".join(
        f"{index // 2:u>{id_length}},1790000000,view,e{index},{index}\n" for index in range(200)
    )
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT_BYTES)]) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("ads.csv", rows))
        watchdog = MemoryWatchdog(cluster, 2 * MEMORY_LIMIT_BYTES)
        sql, actual_rows = f"WITH {', '.join(steps)} SELECT user_id, payload, bid FROM t{STEP_COUNT}", []
        # The watchdog ends the connection with the node.
        with connect(cluster) as connection, suppress(psycopg.Error):
            actual_rows = connection.execute(sql).fetchall()
        if watchdog.peak_bytes > MEMORY_LIMIT_BYTES:
            pytest.fail(f"expected at most {MEMORY_LIMIT_BYTES} bytes, got {watchdog.peak_bytes}")
    assert len(actual_rows) == 200
    for user_id, payload_value, bid in actual_rows:
        assert user_id == f"{bid // 2:u>{id_length}}"
        assert payload_value in (user_id, [user_id])
