"""Append this machine's cumulative counters to a CSV file every few seconds, for `tabulate_time.py`. Linux only.

Times are in ticks of 10 ms, and sizes in MB.
"""

import argparse
import contextlib
import os
import time
from pathlib import Path

from machine_usage import find_child_pid, read_cpu_ticks, read_kernel_table, read_task_ticks

INTERVAL_SECONDS = 5
# The prefixes of the names of a node's threads.
THREAD_CLASSES = ("scan", "tokio", "feed", "replication", "bulk")
MACHINE_COLUMNS = ("time", "busy", "idle", "io_wait", "steal", "available", "read", "written", "sent")


def read_machine_row() -> list[object]:
    """Return the values of `MACHINE_COLUMNS`."""
    ticks, pages = read_cpu_ticks(), read_kernel_table("vmstat")
    other_ticks = [ticks.pop(name) for name in ("idle", "io_wait", "steal")]
    kilobyte_counts = (read_kernel_table("meminfo")["MemAvailable:"], pages["pgpgin"], pages["pgpgout"])
    devices = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    sent_bytes = max((int(device[9]) for device in devices if device[0] != "lo:"), default=0)
    megabyte_counts = [*(count // 1000 for count in kilobyte_counts), sent_bytes // 10**6]
    return [f"{time.time():.1f}", sum(ticks.values()), *other_ticks, *megabyte_counts]


class NodeCounters:
    """Keeps the ticks of threads that have ended in the sums of their classes."""

    def __init__(self) -> None:
        self.ticks_by_class = dict.fromkeys(THREAD_CLASSES, 0)
        self.ticks_by_thread: dict[Path, int] = {}

    def read_row(self, node_pid: int | None) -> list[int]:
        """Return the node's ticks and resident size, which are 0 while it is down, and the ticks of each class."""
        process_path, node_ticks, resident_bytes = Path(f"/proc/{node_pid}"), 0, 0
        with contextlib.suppress(OSError):
            node_ticks = read_task_ticks(process_path)[1]
            resident_bytes = int((process_path / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")
            for thread_path in (process_path / "task").iterdir():
                with contextlib.suppress(OSError, StopIteration):
                    name, ticks = read_task_ticks(thread_path)
                    thread_class = next(filter(name.startswith, THREAD_CLASSES))
                    self.ticks_by_class[thread_class] += ticks - self.ticks_by_thread.get(thread_path, 0)
                    self.ticks_by_thread[thread_path] = ticks
        return [node_ticks, resident_bytes // 10**6, *self.ticks_by_class.values()]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid_path", type=Path, help="the `node.pid` of `measure_production.py`")
    parser.add_argument("output_path", type=Path)
    arguments, node_counters = parser.parse_args(), NodeCounters()
    with arguments.output_path.open("a", buffering=1) as output:
        if output.tell() == 0:
            print(*MACHINE_COLUMNS, "node", "resident", *THREAD_CLASSES, sep=",", file=output)
        while True:
            node_row = node_counters.read_row(find_child_pid(arguments.pid_path))
            print(*read_machine_row(), *node_row, sep=",", file=output)
            time.sleep(INTERVAL_SECONDS)


if __name__ == "__main__":
    main()
