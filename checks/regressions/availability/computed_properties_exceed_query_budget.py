"""`computed` properties are built outside the query budget, so one count over URLs ends the node.

Promises: no query exhausts a node's memory: over 1/4 of `--memory-limit` it gets 413.
Steps: one node with `--memory-limit 500MB` and 16 threads. A watchdog stands in for the kernel's OOM killer: it kills the
    node if its anonymous memory exceeds twice the limit. Load five million events with unique landing URLs. Count those
    that pass conditions on four parts of the URL, which `extract` computes.
Got: the query takes the node past the cap, and gets no 413.
Expected: an answer or 413 within the budget, as with four `regex` conditions on the URL itself (`--control`).
Cause: `Mapping::build` (crates/storage/src/derived/mapping.rs) copies and sorts the outputs for the whole dictionary of a run.
    Neither that nor the finished dictionaries are charged to the scan, and every scan thread does it for another run.
"""

import os
import re
import threading
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

EVENT_COUNT, USER_COUNT = 5_000_000, 300_000
MAX_RESIDENT_BYTES = 1_000_000_000
PATTERNS = {
    "address": "^https://(.*)",
    "resource": "^https://[^/]+(/.*)",
    "parameters": r"\?(.*)",
    "click": r"click_id=(\w+)",
}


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


def write_events(path):
    with open(path, "w") as output:
        output.write("user_id,timestamp,event_type,url\n")
        output.writelines(
            f"{row % USER_COUNT},{1_780_000_000_000 + row * 250},click,https://shop.example.com/landing/"
            f"{row % 977}?utm_source=network&utm_medium=display&click_id={os.urandom(16).hex()}\n"
            for row in range(EVENT_COUNT)
        )


def build_query():
    if IS_CONTROL:
        conditions = [{"property": "url", "op": "regex", "value": pattern} for pattern in PATTERNS.values()]
        return {"type": "count", "events": {"where": conditions}}
    return {
        "type": "count",
        "computed": [{"name": name, "property": "url", "extract": pattern} for name, pattern in PATTERNS.items()],
        "events": {"where": [{"property": name, "op": "contains", "value": "a"} for name in PATTERNS]},
    }


def case():
    with Cluster(1, node_options=["--memory-limit", "500MB"], thread_count=16) as cluster:
        stop_event, peak_bytes = threading.Event(), [0]
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event, peak_bytes), daemon=True).start()
        try:
            write_events(cluster.directory / "events.csv")
            cluster.run_command("load", "ads", cluster.directory / "events.csv", "--threads", "2").check_returncode()
            print(f"peak memory after the load: {peak_bytes[0]} bytes")
            status, _ = cluster.query("ads", build_query(), timeout=90)
            print(f"status: {status}; peak memory: {peak_bytes[0]} bytes")
            check(
                peak_bytes[0] <= MAX_RESIDENT_BYTES and not list_exited_nodes(cluster),
                f"the node exited or exceeded {MAX_RESIDENT_BYTES} bytes; the query got status {status}",
            )
            check(status in (200, 413), f"expected 200 or 413; the query got status {status}")
        finally:
            stop_event.set()


run_case(case)
