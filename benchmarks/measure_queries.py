"""Measure queries on a local three-node cluster: the CPU time of the whole node processes, and wall time.

The events are loaded once and the data directory is reused. Each query runs once as a warm-up and then `--repeats`
times with every cache off. Linux only, since CPU time is read from the kernel's per-process clocks.
"""

import argparse
import contextlib
import ctypes
import json
import resource
import statistics
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

DATASET = "events"
START_TIMEOUT_SECONDS = 120

Record = dict[str, Any]


def read_cpu_seconds(nodes: list[Record]) -> float:
    total_seconds = 0.0
    for node in nodes:
        clock_id = ctypes.c_int()
        if ctypes.CDLL(None).clock_getcpuclockid(node["pid"], ctypes.byref(clock_id)) != 0:
            raise RuntimeError(f"node process {node['pid']} has ended")
        total_seconds += time.clock_gettime(clock_id.value)
    return total_seconds


@contextlib.contextmanager
def run_cluster(arguments: argparse.Namespace) -> Iterator[list[Record]]:
    options = ["--data-dir", arguments.data_directory, "--port", arguments.port, "--threads", arguments.threads]
    with subprocess.Popen([arguments.binary, "cluster", "start", "--nodes", "3", *options]) as process:
        try:
            manifest_path = arguments.data_directory / "cluster.json"
            deadline = time.monotonic() + START_TIMEOUT_SECONDS
            while not manifest_path.exists():
                if process.poll() is not None or time.monotonic() > deadline:
                    raise RuntimeError(f"the cluster in {arguments.data_directory} did not start")
                time.sleep(0.1)
            yield json.loads(manifest_path.read_text())["nodes"]
        finally:
            process.terminate()


def load_events(arguments: argparse.Namespace, nodes: list[Record]) -> None:
    """Load the events unless an earlier run did, and print what that cost."""
    marker_path = arguments.data_directory / "loaded"
    if marker_path.exists():
        return
    client_options = ["--url", nodes[0]["url"], DATASET]
    start_cpu, start_time = read_cpu_seconds(nodes), time.perf_counter()
    subprocess.run([arguments.binary, "load", *client_options, *sorted(arguments.events.glob("*.parquet"))], check=True)
    wall_seconds, node_seconds = time.perf_counter() - start_time, read_cpu_seconds(nodes) - start_cpu
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    loader_seconds = usage.ru_utime + usage.ru_stime
    print(f"load: {wall_seconds:.1f} s wall, {loader_seconds:.1f} s loader CPU, {node_seconds:.1f} s CPU on all nodes")
    subprocess.run([arguments.binary, "dataset", "compact", *client_options], check=True)
    marker_path.touch()


def measure_query(query: Record, nodes: list[Record], repeat_count: int) -> Record:
    body = json.dumps(query | {"cache": False, "timeout": "600s"}).encode()
    url = f"{nodes[0]['url']}/v1/datasets/{DATASET}/query"
    request = urllib.request.Request(url, body, {"Content-Type": "application/json"})
    cpu_seconds, wall_seconds = [], []
    for _ in range(1 + repeat_count):
        start_cpu, start_time = read_cpu_seconds(nodes), time.perf_counter()
        with urllib.request.urlopen(request) as response:
            response_body = response.read()
        wall_seconds.append(time.perf_counter() - start_time)
        cpu_seconds.append(read_cpu_seconds(nodes) - start_cpu)
    return {
        "cpu_seconds": statistics.median(cpu_seconds[1:]),
        "wall_seconds": statistics.median(wall_seconds[1:]),
        "response": json.loads(response_body),
    }


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("events", type=Path, help="a directory of Parquet files")
    parser.add_argument("queries", type=Path, help="a JSON object of queries by name")
    parser.add_argument("data_directory", type=Path, help="the cluster's directory, reused by later runs")
    parser.add_argument("--binary", default="target/release/userseq")
    parser.add_argument("--port", default="7700", help="the first of three ports")
    parser.add_argument("--threads", default="5", help="scan threads per node")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--output", type=Path, help="a JSON file for the measurements and responses")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    results = {}
    with run_cluster(arguments) as nodes:
        load_events(arguments, nodes)
        for name, query in json.loads(arguments.queries.read_text()).items():
            result = results[name] = measure_query(query, nodes, arguments.repeats)
            print(f"{name:24} {result['wall_seconds']:7.3f} s wall {result['cpu_seconds']:7.3f} s CPU", flush=True)
    print(f"total {sum(result['cpu_seconds'] for result in results.values()):.3f} s CPU")
    if arguments.output:
        arguments.output.write_text(json.dumps(results))


if __name__ == "__main__":
    main()
