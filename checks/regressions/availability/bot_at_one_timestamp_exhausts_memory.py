"""Merges decode all of a user's events that share a timestamp at once, so a bot with a stuck clock ends the node repeatedly.

Promises: bots of ten million events; docs/storage-format.md: a build's "memory depends neither on
    the size of the input nor on that of a user".
Steps: one node with `--memory-limit 400MB`. A watchdog stands in for the kernel's OOM killer: it kills the node if its anonymous
    memory exceeds 1.5 times the limit. Send ten million events of one user with one timestamp and distinct ids, in live
    batches of 50,000. Then run `dataset compact`. Restart the node twice if it has exited.
Got: a background merge takes about 100 bytes for each event. The node is killed after about seven million events, and again
    after each restart. Without a cap the peak is about 1.1 GB.
Expected: memory stays bounded, as it does when the user's timestamps differ (`--control`).
Cause: `choose_time_windows` (crates/storage/src/build/large_user.rs) divides a user only by time, so `visit_time_slices`
    (build/chunks.rs) reads the whole user as one chunk.
"""

import re
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

STEP_MILLISECONDS = 250 if IS_CONTROL else 0
BATCH_COUNT, BATCH_ROW_COUNT = 200, 50_000
MAX_RESIDENT_BYTES = 600_000_000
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


def send_batch(cluster, batch_index):
    """Send one batch until it is acknowledged. Return False if a node has exited first."""
    event_ids = range(batch_index * BATCH_ROW_COUNT, (batch_index + 1) * BATCH_ROW_COUNT)
    rows = "".join(
        f"7,{1_780_000_000_000 + event_id * STEP_MILLISECONDS},click,{event_id},c{event_id % 50},{event_id % 100}\n"
        for event_id in event_ids
    )
    headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-{batch_index}"}
    for _ in range(120):
        status, response = cluster.request(
            "POST", "/v1/datasets/ads/events", "user_id,timestamp,event_type,event_id,campaign,cost\n" + rows, headers
        )
        if status == 200 or list_exited_nodes(cluster):
            return status == 200
        assert status in (429, 503), (status, response)
        time.sleep(0.5)
    raise TimeoutError(f"batch {batch_index} was refused for 60 s")


def case():
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        stop_event, peak_bytes = threading.Event(), [0]
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event, peak_bytes), daemon=True).start()
        try:
            properties = {"campaign": "string", "cost": "integer"}
            assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
            batch_count = 0
            while batch_count < BATCH_COUNT and send_batch(cluster, batch_count):
                batch_count += 1
            print(f"peak memory after the feed: {peak_bytes[0]} bytes")
            cluster.request("POST", "/v1/datasets/ads/compact", timeout=150)
            exited_nodes = [wait_for_exits(cluster, 5)]
            while exited_nodes[-1] and len(exited_nodes) <= RESTART_COUNT:
                cluster.restart_nodes(*exited_nodes[-1])
                exited_nodes.append(wait_for_exits(cluster, 20))
            print(f"acknowledged events: {batch_count * BATCH_ROW_COUNT}; peak memory: {peak_bytes[0]} bytes")
            check(
                not exited_nodes[0],
                f"nodes that exceeded {MAX_RESIDENT_BYTES} bytes, after the feed and after each "
                f"restart: {exited_nodes}",
            )
        finally:
            stop_event.set()


run_case(case)
