"""Live batches with a unique `event_type` per row are committed, and then exhaust every replica, again after each restart.

Promises: data may exceed memory; budgets follow `--memory-limit`; no limit on event types is listed.
Steps: three nodes with `--memory-limit 500MB`. A watchdog stands in for the kernel's OOM killer: it kills a node whose
    anonymous memory exceeds twice the limit. A feed has the header names `event_type` and `event_id` swapped, and sends up
    to 60 CSV batches of 50,000 rows (2 MB each). Restart the nodes that have exited, twice, and query another dataset.
Got: the batches get 200 and never 429, until the replicas are killed. They are killed again after each restart, while they
    replay the log or open their runs, so the other dataset is unavailable too.
Expected: a batch past a documented limit gets 4xx, or memory stays bounded, as with the correct header (`--control`).
Cause: nothing limits the event types of a dataset. A block has one section for each type, and the descriptors of all
    sections (about 1 KB each) stay in memory outside every budget: crates/storage/src/build/block_builder.rs (`write`),
    crates/storage/src/run/block.rs.
"""

import re
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

HEADER = "user_id,timestamp,event_id,event_type" if IS_CONTROL else "user_id,timestamp,event_type,event_id"
BATCH_COUNT, BATCH_ROW_COUNT = 60, 50_000
MAX_RESIDENT_BYTES = 1_000_000_000
RESTART_COUNT = 2


def get_anonymous_bytes(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()).group(1)) * 1024
    except (OSError, AttributeError):
        return 0


def enforce_memory_cap(cluster, stop_event, peak_bytes):
    while not stop_event.wait(0.02):
        for index, pid in list(cluster.pids.items()):
            peak_bytes[0] = max(peak_bytes[0], byte_count := get_anonymous_bytes(pid))
            if byte_count > MAX_RESIDENT_BYTES:
                cluster.signal_node(index, 9)


def list_exited_nodes(cluster):
    return [index for index, pid in cluster.pids.items() if has_exited(pid)]


def wait_for_exits(cluster, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline and len(list_exited_nodes(cluster)) < cluster.node_count:
        time.sleep(0.2)
    return list_exited_nodes(cluster)


def case():
    with Cluster(3, node_options=["--memory-limit", "500MB"]) as cluster:
        stop_event, peak_bytes = threading.Event(), [0]
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event, peak_bytes), daemon=True).start()
        try:
            for name in ["ads", "other"]:
                assert cluster.request("PUT", f"/v1/datasets/{name}", {})[0] == 200
            statuses = []
            while len(statuses) < BATCH_COUNT and not list_exited_nodes(cluster):
                first_id = len(statuses) * BATCH_ROW_COUNT
                rows = "".join(
                    f"{event_id % 20_000},2026-01-01T00:00:00Z,{event_id},click\n"
                    for event_id in range(first_id, first_id + BATCH_ROW_COUNT)
                )
                body = f"{HEADER}\n{rows}"
                statuses.append(
                    cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[0]
                )
                time.sleep(0.2)
            exited_nodes = [wait_for_exits(cluster, 30)]
            while exited_nodes[-1] and len(exited_nodes) <= RESTART_COUNT:
                cluster.restart_nodes(*exited_nodes[-1])
                exited_nodes.append(wait_for_exits(cluster, 40))
            status, _ = cluster.query("other", {"type": "count", "timeout": "10s"})
            print(f"batch statuses: {statuses}; peak memory: {peak_bytes[0]} bytes")
            check(
                not exited_nodes[0],
                f"nodes that exceeded {MAX_RESIDENT_BYTES} bytes, after the feed and after each "
                f"restart: {exited_nodes}; a query of another dataset got status {status}",
            )
            check(status == 200, f"a query of another dataset got status {status}")
        finally:
            stop_event.set()


run_case(case)
