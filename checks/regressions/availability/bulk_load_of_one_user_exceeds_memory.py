"""A bulk load of one user's identical rows takes memory in proportion to their number, past `--memory-limit`.

Steps: one node with `--memory-limit 400MB`. A watchdog stands in for the kernel's OOM killer: it kills the node if its anonymous
memory exceeds 1.5 times the limit. Load ten million rows of one user, without ids and with one timestamp and one URL, as a bot
with a stuck clock gives. Restart the node twice if it has exited. `--control` gives the rows distinct timestamps.

Got: the node is killed while it prepares the sealed load, and again after each restart. Without a cap the peak is about 800 MB;
that of the control is 170 MB.

Expected: memory stays bounded. docs/storage-format.md: a build's memory "depends neither on the size of the input nor on that of a
user". journal/bugs/bug-bot-at-one-timestamp-exhausts-memory.md lists this case as remaining. Release 0.3.0 has it too.

Cause: a load numbers identical rows itself, so `TimeSlice::split` (crates/storage/src/build/large_user.rs) ignores their
occurrences and cannot divide them. `visit_parts` (build/chunks.rs) then decodes them as one chunk.
"""

import re
import threading
import time
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, has_exited, run_case

ROW_COUNT = 10_000_000
MAX_RESIDENT_BYTES = 600_000_000
RESTART_COUNT = 2


def get_anonymous_bytes(pid):
    try:
        return int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()).group(1)) * 1024
    except (OSError, AttributeError):
        return 0


def enforce_memory_cap(cluster, stop_event):
    while not stop_event.wait(0.02):
        for index, pid in list(cluster.pids.items()):
            if get_anonymous_bytes(pid) > MAX_RESIDENT_BYTES:
                cluster.signal_node(index, 9)


def wait_for_exit(cluster, timeout):
    deadline = time.monotonic() + timeout
    while time.monotonic() < deadline and not has_exited(cluster.pids[0]):
        time.sleep(0.2)
    return has_exited(cluster.pids[0])


def case():
    with Cluster(1, node_options=["--memory-limit", "400MB"]) as cluster:
        stop_event, path = threading.Event(), cluster.directory / "bot.csv"
        with open(path, "w") as file:
            file.write("user_id,timestamp,event_type,url\n")
            file.writelines(f"7,{1_780_000_000_000 + index * IS_CONTROL},click,/a\n" for index in range(ROW_COUNT))
        threading.Thread(target=enforce_memory_cap, args=(cluster, stop_event), daemon=True).start()
        try:
            result = cluster.run_command("load", "ads", path, "--threads", 1, "--retry-timeout", "2s")
            exits = [wait_for_exit(cluster, 2)]
            while exits[-1] and len(exits) <= RESTART_COUNT:
                cluster.restart_nodes(0)
                exits.append(wait_for_exit(cluster, 20))
            check(
                not exits[0],
                f"the node exceeded {MAX_RESIDENT_BYTES} bytes in the load and after each restart: {exits}",
            )
            assert result.returncode == 0, result.stderr
        finally:
            stop_event.set()


run_case(case)
