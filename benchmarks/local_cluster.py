"""Run a local cluster and `userseq bench` on it. Linux only: it uses CPU affinity and per-process clocks."""

import contextlib
import ctypes
import json
import os
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

DATASET = "events"
START_TIMEOUT_SECONDS = 120

Record = dict[str, Any]


def parse_cores(text: str) -> range:
    """Parse an inclusive range such as `0-7`."""
    first_core, last_core = text.split("-")
    return range(int(first_core), int(last_core) + 1)


def format_cores(cores: range) -> str:
    return ",".join(map(str, cores))


@dataclass
class Cluster:
    binary: str
    nodes: list[Record]

    def read_cpu_seconds(self) -> float:
        total_seconds = 0.0
        for node in self.nodes:
            clock_id = ctypes.c_int()
            if ctypes.CDLL(None).clock_getcpuclockid(node["pid"], ctypes.byref(clock_id)) != 0:
                raise RuntimeError(f"node process {node['pid']} has ended")
            total_seconds += time.clock_gettime(clock_id.value)
        return total_seconds

    def count_stored_bytes(self) -> int:
        """Return the size of all the nodes' files. Files that a node deletes meanwhile are skipped."""
        directories = [node["data_dir"] for node in self.nodes]
        usage = subprocess.run(["du", "-scb", *directories], capture_output=True, check=False)
        return int(usage.stdout.split()[-2])

    def run_command(self, *arguments: object, cores: range | None = None) -> Record:
        """Run a client command on `cores`, by default this process's, and return its JSON output, if any."""
        prefix = ["taskset", "--cpu-list", format_cores(cores)] if cores else []
        command = [*prefix, self.binary, *map(str, arguments), "--format", "json"]
        environment = os.environ | {"USERSEQ_URL": ",".join(node["url"] for node in self.nodes)}
        output: Record = json.loads(subprocess.check_output(command, env=environment) or "{}")
        return output


@contextlib.contextmanager
def run_cluster(
    binary: str, directory: Path, port: int, thread_count: int, node_count: int = 3, cores: range | None = None
) -> Iterator[Cluster]:
    """Start or reopen the cluster in `directory`, with `thread_count` scan threads in each node."""
    prefix = ["taskset", "--cpu-list", format_cores(cores)] if cores else []
    options = [f"--data-dir={directory}", f"--port={port}", f"--threads={thread_count}", f"--nodes={node_count}"]
    manifest_path = directory / "cluster.json"
    manifest_path.unlink(missing_ok=True)
    with subprocess.Popen([*prefix, binary, "cluster", "start", *options], stdout=subprocess.DEVNULL) as process:
        try:
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not manifest_path.exists():
                if process.poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"the cluster in {directory} did not start")
                time.sleep(0.1)
            yield Cluster(binary, json.loads(manifest_path.read_text())["nodes"])
        finally:
            process.terminate()
