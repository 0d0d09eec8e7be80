"""Run a local cluster with TLS and tokens. Linux only: it uses CPU affinity, per-process clocks and `/proc`."""

import argparse
import contextlib
import ctypes
import http.client
import json
import os
import ssl
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

DATASET = "events"
ZONES = ("zone-a", "zone-b", "zone-c")
WAIT_TIMEOUT_SECONDS = 300
POLL_INTERVAL_SECONDS = 0.1

Sample = TypeVar("Sample")
Record = dict[str, Any]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    """Return a parser with the options that every benchmark has."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", default="target/release/userseq")
    parser.add_argument("--port", type=int, default=7700, help="the first of the nodes' consecutive ports")
    return parser


def parse_cores(text: str) -> range:
    """Parse an inclusive range such as `0-7`."""
    first_core, last_core = text.split("-")
    return range(int(first_core), int(last_core) + 1)


def format_cores(cores: Sequence[int]) -> str:
    return ",".join(map(str, cores))


def pin_command(command: Sequence[object], cores: Sequence[int] | None) -> list[str]:
    return [*(["taskset", "--cpu-list", format_cores(cores)] if cores else []), *map(str, command)]


def wait_until(condition: Callable[[], bool], description: str) -> float:
    """Poll `condition` until it holds, and return the seconds that this took."""
    start_time = time.monotonic()
    while not condition():
        if time.monotonic() - start_time > WAIT_TIMEOUT_SECONDS:
            raise TimeoutError(f"timed out after {WAIT_TIMEOUT_SECONDS} s waiting until {description}")
        time.sleep(POLL_INTERVAL_SECONDS)
    return time.monotonic() - start_time


@contextlib.contextmanager
def sample_in_background(read_value: Callable[[], Sample], interval_seconds: float) -> Iterator[list[Sample]]:
    """Collect the results of `read_value` while the block runs. The list is never empty."""
    samples, stop_event = [read_value()], threading.Event()

    def collect_samples() -> None:
        while not stop_event.wait(interval_seconds):
            samples.append(read_value())

    thread = threading.Thread(target=collect_samples)
    thread.start()
    try:
        yield samples
    finally:
        stop_event.set()
        thread.join()


@dataclass
class Node:
    process: subprocess.Popen[bytes]
    port: int
    directory: Path

    @property
    def log_path(self) -> Path:
        return self.directory.with_suffix(".log")

    def read_cpu_seconds(self) -> float:
        clock_id = ctypes.c_int()
        if ctypes.CDLL(None).clock_getcpuclockid(self.process.pid, ctypes.byref(clock_id)) != 0:
            raise RuntimeError(f"the node in {self.directory} has ended")
        return time.clock_gettime(clock_id.value)

    def read_process_bytes(self, file_name: str, field_name: str) -> int:
        """Return a size from `/proc/PID/status` or `/proc/PID/io`."""
        lines = Path(f"/proc/{self.process.pid}/{file_name}").read_text().splitlines()
        _, value, *unit = next(line for line in lines if line.startswith(f"{field_name}:")).split()
        return int(value) * (1024 if unit else 1)


@dataclass
class Cluster:
    binary: str
    nodes: list[Node]
    token: str
    tls_context: ssl.SSLContext

    def read_cpu_seconds(self) -> float:
        return sum(node.read_cpu_seconds() for node in self.nodes)

    def read_written_bytes(self) -> int:
        """Return what the kernel has written to disk for the nodes: log, runs and catalog. It is 0 on tmpfs."""
        return sum(node.read_process_bytes("io", "write_bytes") for node in self.nodes)

    def count_file_bytes(self) -> int:
        """Return the size of all the nodes' files, including the log, staged slices and replaced runs."""
        usage = subprocess.run(
            ["du", "-scb", *(node.directory for node in self.nodes)], capture_output=True, check=False
        )
        return int(usage.stdout.split()[-2])

    def open_connection(self, node_index: int = 0) -> contextlib.closing[http.client.HTTPSConnection]:
        port = self.nodes[node_index].port
        return contextlib.closing(http.client.HTTPSConnection("127.0.0.1", port, context=self.tls_context))

    def send_request(self, connection: http.client.HTTPSConnection, path: str, body: bytes | None = None) -> bytes:
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"}
        connection.request("POST" if body else "GET", path, body, headers)
        response = connection.getresponse()
        content = response.read()
        if response.status != http.HTTPStatus.OK:
            raise http.client.HTTPException(f"{path} returned {response.status}: {content.decode()}")
        return content

    def read_gauge(self, name: str) -> float:
        """Return the first node's metric `userseq_<name>`."""
        with self.open_connection() as connection:
            lines = self.send_request(connection, "/metrics").decode().splitlines()
        return next(float(line.split()[1]) for line in lines if line.startswith(f"userseq_{name} "))

    def is_ready(self, start_time: float) -> bool:
        """Return whether every node sees all replicas, and a snapshot from after the monotonic `start_time`."""
        for index, node in enumerate(self.nodes):
            if node.process.poll() is not None:
                raise RuntimeError(f"a node ended during startup; see {node.log_path}")
            try:
                with self.open_connection(index) as connection:
                    self.send_request(connection, "/v1/ready")
                    status = json.loads(self.send_request(connection, "/v1/cluster"))
                    snapshot = json.loads(self.send_request(connection, "/v1/cluster/snapshot"))
            except (OSError, http.client.HTTPException):
                return False
            up_members = [member for member in status["nodes"] if member["state"] == "up"]
            if (
                len(up_members) < len(self.nodes)
                or sum(member["voter"] for member in up_members) < min(len(self.nodes), len(ZONES))
                or status["under_replicated_partitions"] + status["unavailable_partitions"] > 0
                or snapshot["lag_seconds"] > time.monotonic() - start_time
            ):
                return False
        return True

    def run_command(self, *arguments: object, cores: range | None = None) -> Record:
        """Run a client command on `cores`, by default this process's, and return its JSON output, if any."""
        urls = ",".join(f"https://127.0.0.1:{node.port}" for node in self.nodes)
        command = pin_command([self.binary, *arguments, "--format=json"], cores)
        output = subprocess.check_output(command, env=os.environ | {"USERSEQ_URL": urls, "USERSEQ_TOKEN": self.token})
        record: Record = json.loads(output or "{}")
        return record


@contextlib.contextmanager
def run_cluster(
    binary: str,
    directory: Path,
    port: int,
    thread_count: int,
    node_count: int = 3,
    cores: Sequence[int] | None = None,
    node_options: Sequence[str] = (),
    has_core_per_node: bool = False,
) -> Iterator[Cluster]:
    """Start or reopen the cluster in `directory`, with `thread_count` scan threads in each."""

    def read_output(*arguments: object) -> str:
        return subprocess.check_output([binary, *map(str, arguments)], text=True).strip()

    secret_path, founding_marker_path = directory / "cluster.secret", directory / "founded"
    directory.mkdir(parents=True, exist_ok=True)
    if not secret_path.exists():
        read_output("secret", "create", secret_path)
    token = read_output("token", "create", f"--secret-file={secret_path}", "--name=benchmark", "--role=admin")
    tls_context = ssl.create_default_context(cadata=read_output("secret", "certificate", secret_path))
    cluster, start_time = Cluster(binary, [], token, tls_context), time.monotonic()
    addresses = [f"127.0.0.1:{port + index}" for index in range(node_count)]
    command = [binary, "node", f"--secret-file={secret_path}", f"--join={','.join(addresses)}", *node_options]
    try:
        for index, address in enumerate(addresses):
            node_directory = directory / f"node-{index}"
            options = [f"--data-dir={node_directory}", f"--listen={address}", f"--zone={ZONES[index % len(ZONES)]}"]
            with node_directory.with_suffix(".log").open("ab") as log:
                node_cores = cores[index : index + 1] if cores and has_core_per_node else cores
                node_command = pin_command([*command, *options, f"--threads={thread_count}"], node_cores)
                cluster.nodes.append(Node(subprocess.Popen(node_command, stderr=log), port + index, node_directory))
        if not founding_marker_path.exists():
            cluster.run_command("cluster", "init", f"--nodes={node_count}")
            founding_marker_path.touch()
        wait_until(lambda: cluster.is_ready(start_time), f"the cluster in {directory} is ready")
        yield cluster
    finally:
        for node in cluster.nodes:
            node.process.terminate()
        for node in cluster.nodes:
            node.process.wait()
