"""Decoded live batches count against no budget, so four valid bodies of 200 KB end a node.

Promises: under overload writes get 429. docs/limits.md admits about 600 MB for each such body.
Steps: one node with `--memory-limit 1GB` and four threads. A watchdog stands in for the kernel's OOM killer: it kills the node
    if its anonymous memory exceeds 1.5 times the limit. Send four Parquet batches of 13 million rows at once.
Got: the upload budget counts only the 200 KB that were sent. All four are decoded together, and the node is killed.
Expected: each batch gets 200, 413 or 429, and the node stays up, as with batches of 100,000 rows (`--control`).
Cause: `commit_events` (crates/server/src/http/events.rs) reserves the encoded size, and bounds decoding only by `parser_slots`.
    The limit on pending events applies after the batch is decoded.
"""

import io
import re
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy
import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

BATCH_COUNT, ROW_COUNT = 4, 100_000 if IS_CONTROL else 13_000_000
MAX_RESIDENT_BYTES = 1_500_000_000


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


def encode_batch():
    rows, output = numpy.arange(ROW_COUNT), io.BytesIO()
    table = pyarrow.table(
        {
            "user_id": rows % 100_000,
            "timestamp": pyarrow.array(1_780_000_000_000_000 + rows, pyarrow.timestamp("us", "UTC")),
            "event_type": pyarrow.DictionaryArray.from_arrays(numpy.zeros(ROW_COUNT, "int32"), ["click"]),
        }
    )
    pyarrow.parquet.write_table(
        table,
        output,
        compression="zstd",
        use_dictionary=["event_type"],
        column_encoding=dict.fromkeys(["user_id", "timestamp"], "DELTA_BINARY_PACKED"),
    )
    return output.getvalue()


def case():
    with Cluster(1, node_options=["--memory-limit", "1GB"], thread_count=4) as cluster:
        stop_event, peak_bytes = threading.Event(), [0]
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event, peak_bytes), daemon=True).start()
        try:
            assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
            body, headers = encode_batch(), {"Content-Type": "application/vnd.apache.parquet"}
            with ThreadPoolExecutor(BATCH_COUNT) as executor:
                futures = [
                    executor.submit(cluster.request, "POST", "/v1/datasets/ads/events", body, headers, timeout=120)
                    for _ in range(BATCH_COUNT)
                ]
            statuses = [future.result()[0] for future in futures]
            print(f"body size: {len(body)} bytes; statuses: {statuses}; peak memory: {peak_bytes[0]} bytes")
            check(
                peak_bytes[0] <= MAX_RESIDENT_BYTES and not list_exited_nodes(cluster),
                f"the node exited or exceeded {MAX_RESIDENT_BYTES} bytes; statuses: {statuses}",
            )
        finally:
            stop_event.set()


run_case(case)
