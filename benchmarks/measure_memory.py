"""Load, query, ingest and compact on one node whose `--memory-limit` is a fraction of its data.

Memory is the node's heap plus its files' pages in the page cache, which `fincore` of util-linux counts.
"""

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from local_cluster import DATASET, Node, create_parser, run_cluster, sample_in_background
from measure_queries import measure_query
from reports import run_bench


def list_files(node: Node) -> list[str]:
    return [os.path.join(directory, name) for directory, _, names in os.walk(node.directory) for name in names]


def count_memory_bytes(node: Node) -> int:
    # The command fails for files that the node has deleted meanwhile, but counts the others.
    command = ["fincore", "--bytes", "--noheadings", "--output=RES", *list_files(node)]
    cached_bytes = sum(map(int, subprocess.run(command, capture_output=True, check=False).stdout.split()))
    return node.read_process_bytes("status", "RssAnon") + cached_bytes


@contextmanager
def measure_phase(title: str, node: Node) -> Iterator[None]:
    start_time, start_cpu = time.perf_counter(), node.read_cpu_seconds()
    start_bytes = node.read_process_bytes("io", "read_bytes")
    with sample_in_background(lambda: count_memory_bytes(node), 0.1) as samples:
        yield
    seconds, read_bytes = time.perf_counter() - start_time, node.read_process_bytes("io", "read_bytes") - start_bytes
    print(
        f"{title}: {seconds:.1f} s, {node.read_cpu_seconds() - start_cpu:.0f} s CPU,"
        f" read {read_bytes / seconds / 1e6:.0f} MB/s; memory median {sorted(samples)[len(samples) // 2] / 1e6:.0f},"
        f" peak {max(samples) / 1e6:.0f} MB",
        flush=True,
    )


def measure_disk_rate(node: Node, reader_count: int) -> float:
    """Return the bytes per second at which `reader_count` processes read the node's runs with direct I/O."""
    paths = [path for path in list_files(node) if path.endswith(".run")]
    commands = [["dd", f"if={path}", "of=/dev/null", "bs=8M", "iflag=direct", "status=none"] for path in paths]
    start_time = time.perf_counter()
    with ThreadPoolExecutor(reader_count) as executor:
        list(executor.map(subprocess.check_call, commands))
    return sum(map(os.path.getsize, paths)) / (time.perf_counter() - start_time)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("directory", type=Path, help="a new directory on the disk to measure")
    parser.add_argument("--queries", type=Path, default=Path(__file__).with_name("queries.json"))
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--events", type=float, default=450e6, help="the size of the history")
    parser.add_argument("--memory-limit", default="1GB")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True)
    directory, evidence_directory = arguments.directory / "cluster", arguments.directory / "evidence"
    event_count, options = int(arguments.events), [f"--memory-limit={arguments.memory_limit}"]
    with run_cluster(
        arguments.binary, directory, arguments.port, arguments.threads, 1, node_options=options
    ) as cluster:
        node = cluster.nodes[0]
        resident_bytes, heap_bytes = (node.read_process_bytes("status", name) for name in ("VmRSS", "RssAnon"))
        print(f"idle: {resident_bytes / 1e6:.1f} MB resident, of which {heap_bytes / 1e6:.1f} MB are heap")
        with measure_phase("load", node):
            cluster.run_command("bench", "load", f"--dataset={DATASET}", f"--events={event_count}")
        with measure_phase("each query twice", node):
            for query in json.loads(arguments.queries.read_text()).values():
                measure_query(query, cluster, repeat_count=1)
        disk_rate = measure_disk_rate(node, arguments.threads)
        print(f"{cluster.read_gauge('stored_bytes') / 1e6:.0f} MB stored; dd reads them at {disk_rate / 1e6:.0f} MB/s")
        with measure_phase("live ingest", node):
            options = [f"--ingest-events={event_count // 30}", "--feed-formats=arrow", "--rate=0.1"]
            run_bench(cluster, evidence_directory, "ingest", "ingest", *options)
        with measure_phase("nightly load and swap", node):
            run_bench(cluster, evidence_directory, "nightly", "nightly", "--rate=0.1")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
