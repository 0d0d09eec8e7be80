"""A cluster whose event types had exhausted release dad39a8 does not start within `--memory-limit` after the upgrade.

Steps: three nodes of dad39a8 with `--memory-limit 500MB` get live batches with a unique `event_type` per row, until a watchdog, which
stands in for the kernel's OOM killer, ends them at twice the limit. Start the current build on their directories. Count the events,
back the dataset up, and restore it under another name. `--control` sends four types.

Got: the nodes exceed the limit again while they open their runs and replay the log.

Expected: every acknowledged event is counted, saved and restored, and no node exceeds 1.5 times the limit.

Cause: the descriptors of all sections, about 1 KB for each event type of each block, stayed decoded in memory.
Needs: `USERSEQ_RELEASED_BIN`.
"""

import time

from memory_watchdog import MemoryWatchdog

from harness import IS_CONTROL, Cluster, check, get_binary_path, has_exited, run_case, wait_until

MEMORY_LIMIT = 500_000_000
BATCH_COUNT, BATCH_ROW_COUNT = 60, 50_000


def send_batches(cluster: Cluster) -> int:
    """Return the number of acknowledged events."""
    event_count = 0
    for _ in range(BATCH_COUNT):
        if any(map(has_exited, cluster.pids.values())):
            break
        numbers = range(event_count, event_count + BATCH_ROW_COUNT)
        rows = "".join(f"{n % 20_000},2026-01-01T00:00:00Z,{n % 4 if IS_CONTROL else n},{n}\n" for n in numbers)
        body = f"user_id,timestamp,event_type,event_id\n{rows}"
        if cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0] == 200:
            event_count += BATCH_ROW_COUNT
        time.sleep(0.2)
    return event_count


def case() -> None:
    options = ["--memory-limit", str(MEMORY_LIMIT)]
    with Cluster(3, node_options=options, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        watchdog = MemoryWatchdog(cluster, 2 * MEMORY_LIMIT)
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        event_count = send_batches(cluster)
        cluster.stop()
        watchdog.check_nodes(f"{event_count} events were acknowledged")
        cluster.binary_path, watchdog.max_bytes = get_binary_path(), 1.5 * MEMORY_LIMIT
        for node in cluster.nodes:
            node["argv"][0] = cluster.binary_path
        cluster.restart_nodes(0, 1, 2)

        # A last batch follows all earlier ones, of which one may have committed without an acknowledgement.
        watchdog.run_command(
            "ingest",
            "ads",
            cluster.write_file("last.csv", "user_id,timestamp,event_type\n1,2026-01-02,0\n"),
            retry_timeout="120s",
        )
        wait_until(lambda: watchdog.count_events("ads") % BATCH_ROW_COUNT == 1, 300, "the last batch to be visible")
        stored_count = watchdog.count_events("ads")
        check(stored_count - 1 - event_count in (0, BATCH_ROW_COUNT), f"{stored_count} of {event_count + 1} events")
        watchdog.run_command("backup", "ads", cluster.directory / "backup")
        watchdog.run_command("restore", "copy", cluster.directory / "backup")
        check(watchdog.count_events("copy") == stored_count, "the restored dataset has another count")


run_case(case)
