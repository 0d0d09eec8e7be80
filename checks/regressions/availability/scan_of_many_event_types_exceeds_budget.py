"""A scan takes about 2 KB for each event type of a block, and does not charge that to the query's budget.

Steps: a node with a large `--memory-limit` loads 200,000 events, each of its own type, as earlier releases did under any limit.
Restart it with `--memory-limit 200MB`, and count the events. `--control` gives them four types.

Got: the count succeeds, and raises the node's anonymous memory by more than the budget of a query.

Expected: an answer or 413 within a quarter of the limit (docs/limits.md).

Cause: a scan decodes the descriptors of all sections of a block at once (crates/storage/src/run/section_list.rs).
"""

import time

from memory_watchdog import MemoryWatchdog

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

MEMORY_LIMIT, EVENT_COUNT = 200_000_000, 200_000
TYPE_COUNT = 4 if IS_CONTROL else EVENT_COUNT


def load_event_types(cluster: Cluster, event_count: int, type_count: int) -> None:
    """Load the dataset `ads`. The nodes need 500 KB of `--memory-limit` for each type."""
    rows = "".join(f"{index % 20_000},2026-01-01,type_{index % type_count},{index}\n" for index in range(event_count))
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + rows)
    cluster.run_command("load", "ads", path, timeout=600).check_returncode()
    cluster.run_command("dataset", "compact", "ads", timeout=600).check_returncode()


def restart_with_memory_limit(cluster: Cluster, memory_limit: int) -> None:
    cluster.stop()
    cluster.node_options = ["--memory-limit", str(memory_limit)]
    cluster.start()
    wait_until(lambda: cluster.request("GET", "/v1/datasets/ads")[0] == 200, 60, "the restart")
    # The stores open and warm up in the background.
    time.sleep(10)


def case() -> None:
    with Cluster(1, node_options=["--memory-limit", "200GB"]) as cluster:
        load_event_types(cluster, EVENT_COUNT, TYPE_COUNT)
        restart_with_memory_limit(cluster, MEMORY_LIMIT)
        watchdog = MemoryWatchdog(cluster, 10 * MEMORY_LIMIT)
        idle_bytes = wait_until(lambda: watchdog.peak_bytes, 10, "a reading of the memory")
        status, answer = cluster.query("ads", {"type": "count"}, timeout=90)
        growth_bytes = watchdog.peak_bytes - idle_bytes
        assert status == 413 or answer["rows"][0]["events"] == EVENT_COUNT, answer
        check(
            growth_bytes <= MEMORY_LIMIT / 4, f"the count got {status}, and added {growth_bytes} bytes to {idle_bytes}"
        )


run_case(case)
