"""A wrong `slice_count` in one part of a bulk load ends every node, and again after each restart.

Promises: no node exits by itself; input past a limit is refused.
Steps: on three nodes with `--memory-limit 1GB`, begin a load over HTTP and stage one slice. Finish the part with
    `slice_count` 1,000,000,000 (for example, a loader that swaps it with `event_count`), and commit.
    A watchdog stands in for the kernel's OOM killer: it kills a node whose anonymous memory exceeds 1.5 times the limit.
    Restart the nodes that have exited, twice.
Got: the part is accepted. The commit makes all three nodes allocate 16 bytes for each declared slice, so all are killed.
    The sealed load is in the catalog, so the nodes are killed again right after each restart. All datasets are down
    until an abort wins the race in the moment after a restart.
Expected: a 4xx error for the part or the commit, as with `slice_count` 2 (`--control`), and no node exits.
Cause: `finish_part` (crates/server/src/http/loads.rs:167) and `FinishPart` accept any `slice_count`. `fetch_load`
    (crates/cluster/src/load/staged/fetch.rs:50-53) collects one `SliceAddress` for each, on every replica of every partition.
"""

import re
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

SLICE_COUNT = 2 if IS_CONTROL else 1_000_000_000
MAX_RESIDENT_BYTES = 1_500_000_000
RESTART_COUNT = 2


def get_anonymous_bytes(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()).group(1)) * 1024
    except (OSError, AttributeError):
        return 0


def enforce_memory_cap(cluster, stop_event):
    while not stop_event.wait(0.01):
        for index, pid in list(cluster.pids.items()):
            if get_anonymous_bytes(pid) > MAX_RESIDENT_BYTES:
                cluster.signal_node(index, 9)


def list_exited_nodes(cluster):
    return [index for index, pid in cluster.pids.items() if has_exited(pid)]


def case():
    with Cluster(3, node_options=["--memory-limit", "1GB"]) as cluster:
        stop_event = threading.Event()
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event), daemon=True).start()
        try:
            assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
            load_path = f"/v1/datasets/ads/loads/{cluster.request('POST', '/v1/datasets/ads/loads', {})[1]['load_id']}"
            rows = "user_id,timestamp,event_type\n7,2026-11-01T10:00:00Z,click\n"
            slice_path = f"{load_path}/parts/0/attempts/1/slices/0"
            assert cluster.request("PUT", slice_path, rows, {"Content-Type": "text/csv"})[0] == 200
            part = {"attempt": 1, "slice_count": SLICE_COUNT, "event_count": 1}
            print("finish the part:", cluster.request("PUT", f"{load_path}/parts/0", part))
            print("commit:", cluster.request("POST", f"{load_path}/commit", timeout=30))
            time.sleep(8)
            exited_nodes = [list_exited_nodes(cluster)]
            while exited_nodes[-1] and len(exited_nodes) <= RESTART_COUNT:
                cluster.restart_nodes(*exited_nodes[-1])
                deadline = time.monotonic() + 20
                while time.monotonic() < deadline and len(list_exited_nodes(cluster)) < 3:
                    time.sleep(0.2)
                exited_nodes.append(list_exited_nodes(cluster))
            check(
                not exited_nodes[0],
                f"slice_count={SLICE_COUNT}: nodes that exceeded {MAX_RESIDENT_BYTES} bytes or "
                f"exited, after the commit and after each restart: {exited_nodes}",
            )
            status, response = cluster.query("ads", {"type": "count"})
            check(status == 200, f"a count query got {status}: {response}")
        finally:
            stop_event.set()


run_case(case)
