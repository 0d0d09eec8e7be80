"""Stands in for the kernel's OOM killer."""

import threading
import time
from contextlib import suppress

from support.harness import Cluster, has_exited
from support.node_processes import get_anonymous_bytes


class MemoryWatchdog:
    """Kills each node of `cluster` whose anonymous memory exceeds `max_bytes`."""

    def __init__(self, cluster: Cluster, max_bytes: float) -> None:
        self.cluster, self.max_bytes, self.peak_bytes = cluster, max_bytes, 0
        threading.Thread(target=self.enforce_limit, daemon=True).start()

    def enforce_limit(self) -> None:
        while self.cluster.directory.exists():
            for index, pid in list(self.cluster.pids.items()):
                with suppress(OSError, KeyError):
                    byte_count = get_anonymous_bytes(pid)
                    self.peak_bytes = max(self.peak_bytes, byte_count)
                    if byte_count > self.max_bytes:
                        self.cluster.signal_node(index, 9)
            time.sleep(0.02)

    def check_nodes(self, step: str) -> None:
        """Print the peak since the last call, and fail if a node has exited."""
        print(f"{step}: peak memory of {self.peak_bytes} bytes", flush=True)
        assert not any(map(has_exited, self.cluster.pids.values())), f"a node exceeded {self.max_bytes} bytes: {step}"
        self.peak_bytes = 0

    def run_command(self, *arguments: object, retry_timeout: str = "20s") -> str:
        """Run the CLI, which must succeed while every node stays up, and return its output."""
        start_time = time.monotonic()
        result = self.cluster.run_command(*arguments, "--retry-timeout", retry_timeout, timeout=900)
        self.check_nodes(f"{arguments[0]} {arguments[1]} in {time.monotonic() - start_time:.0f} s")
        assert result.returncode == 0, f"{arguments[0]}: {result.stderr.strip()[:400]}"
        return result.stdout

    def count_events(self, dataset_name: str) -> int:
        self.run_command("query", dataset_name, '{"type": "count"}')
        return self.cluster.query(dataset_name, {"type": "count"})[1]["rows"][0]["events"]
