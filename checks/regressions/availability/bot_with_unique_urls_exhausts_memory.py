"""Merges hold all distinct strings of one user in memory, so a bot in the live feed ends every replica, also after restarts.

Promises: bots of ten million events, data may exceed memory; docs/storage-format.md: a build's
    "memory depends neither on the size of the input nor on that of a user".
Steps: three nodes with `--memory-limit 500MB`. A watchdog stands in for the kernel's OOM killer: it kills a node whose
    anonymous memory exceeds 1.5 times the limit. Send up to ten million events of one user in live batches of 25,000, each event
    with a landing URL of 139 bytes that has its own click id. Restart the nodes that have exited, twice.
Got: after three to seven million events, background merges take one to three replicas past the cap. A node whose merge is
    still due starts it after each restart and is killed again. Without a cap the peak is over three times the limit.
Expected: memory stays bounded, as it does when the same events belong to 100,000 users (`--control`).
Cause: `build_counted_runs` (crates/storage/src/build/mod.rs:96-98) keeps dictionaries within `max_dictionary_bytes` only by
    splitting the hash range, which cannot divide a user. `open_readers` (build/survey.rs) then merges all of that user's
    strings at once. Time slices bound only the rows.
"""

import os
import re
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

USER_COUNT = 100_000 if IS_CONTROL else 1
BATCH_COUNT, BATCH_ROW_COUNT = 400, 25_000
URL_PREFIX = (
    "https://shop.example.com/landing/summer-sale?utm_source=network&utm_medium=display&utm_term=shoes&click_id="
)
MAX_RESIDENT_BYTES = 750_000_000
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
    click_ids, first_id = os.urandom(16 * BATCH_ROW_COUNT).hex(), batch_index * BATCH_ROW_COUNT
    rows = "".join(
        f"{(first_id + row) % USER_COUNT},{1_780_000_000_000 + (first_id + row) * 250},click,{first_id + row},"
        f"{URL_PREFIX}{click_ids[32 * row : 32 * row + 32]}\n"
        for row in range(BATCH_ROW_COUNT)
    )
    headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-{batch_index}"}
    for _ in range(120):
        status, response = cluster.request(
            "POST", "/v1/datasets/ads/events", "user_id,timestamp,event_type,event_id,url\n" + rows, headers
        )
        if status == 200 or list_exited_nodes(cluster):
            return status == 200
        assert status in (429, 503), (status, response)
        time.sleep(0.5)
    raise TimeoutError(f"batch {batch_index} was refused for 60 s")


def case():
    with Cluster(3, node_options=["--memory-limit", "500MB"]) as cluster:
        stop_event, peak_bytes = threading.Event(), [0]
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event, peak_bytes), daemon=True).start()
        try:
            assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"url": "string"}})[0] == 200
            batch_count = 0
            while batch_count < BATCH_COUNT and send_batch(cluster, batch_count):
                batch_count += 1
            exited_nodes = [wait_for_exits(cluster, 30)]
            while exited_nodes[-1] and len(exited_nodes) <= RESTART_COUNT:
                cluster.restart_nodes(*exited_nodes[-1])
                exited_nodes.append(wait_for_exits(cluster, 30))
            print(f"acknowledged events: {batch_count * BATCH_ROW_COUNT}; peak memory: {peak_bytes[0]} bytes")
            check(
                not exited_nodes[0],
                f"nodes that exceeded {MAX_RESIDENT_BYTES} bytes, after the feed and after each "
                f"restart: {exited_nodes}",
            )
        finally:
            stop_event.set()


run_case(case)
