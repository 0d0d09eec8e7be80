"""Exports have no memory budget and no admission, so the eight parallel downloads of `userseq backup` end a node.

Promises: budgets follow `--memory-limit`.
Steps: one node with `--memory-limit 1GB`. A watchdog stands in for the kernel's OOM killer: it kills the node if its anonymous
    memory exceeds 1.5 times the limit. Load eight million events of `userseq generate --shape wide`, and back them up in
    eight files. `--file-events` only shortens the test: by default eight files are in progress from 32 million events on.
Got: each download takes about 250 MB, and the node is killed. Eight clients of `GET D/export` (role `read`) do the same.
Expected: the downloads wait or get 429 and are retried, and the backup completes, as with `--threads 1` (`--control`).
Cause: `start_export` (crates/server/src/http/export.rs) reserves nothing. Each export holds two pages of up to a million events
    (`export_page_event_count`, crates/cluster/src/export.rs) and a Parquet row group of a million rows, at any limit.
"""

import re
import threading
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

MAX_RESIDENT_BYTES = 1_500_000_000
BACKUP_OPTIONS = ["--file-events", "1000000", *(["--threads", "1"] if IS_CONTROL else [])]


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


def case():
    with Cluster(1, node_options=["--memory-limit", "1GB"]) as cluster:
        stop_event, peak_bytes = threading.Event(), [0]
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event, peak_bytes), daemon=True).start()
        try:
            input_directory = cluster.directory / "events"
            cluster.run_command("generate", input_directory, "--shape", "wide", "--events", "8e6").check_returncode()
            cluster.run_command("load", "ads", input_directory, "--threads", "2").check_returncode()
            print(f"peak memory after the load: {peak_bytes[0]} bytes")
            backup = cluster.run_command("backup", "ads", cluster.directory / "backup", *BACKUP_OPTIONS, timeout=150)
            print(f"peak memory after the backup: {peak_bytes[0]} bytes")
            check(
                not list_exited_nodes(cluster) and backup.returncode == 0,
                f"the node exceeded {MAX_RESIDENT_BYTES} bytes or the backup failed: {backup.stderr.strip()[-200:]}",
            )
        finally:
            stop_event.set()


run_case(case)
