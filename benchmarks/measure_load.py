"""Measure a bulk load into a new cluster: its time, CPU, peak memory and peak disk. The data is deleted afterwards."""

import argparse
import math
import os
import resource
import shutil
import time
from pathlib import Path

from local_cluster import DATASET, Cluster, create_parser, run_cluster, sample_in_background, wait_until


def load_files(cluster: Cluster, events_directory: Path) -> None:
    """Load the files of `events_directory`, and print what that cost."""
    start_usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    start_cpu, start_time = cluster.read_cpu_seconds(), time.perf_counter()
    with (
        sample_in_background(cluster.count_file_bytes, 0.5) as disk_sizes,
        sample_in_background(lambda: cluster.nodes[0].read_process_bytes("status", "RssAnon"), 0.1) as heap_sizes,
    ):
        commit = cluster.run_command("load", DATASET, events_directory)
    wall_seconds, node_seconds = time.perf_counter() - start_time, cluster.read_cpu_seconds() - start_cpu
    usage, event_count = resource.getrusage(resource.RUSAGE_CHILDREN), commit["event_count"]
    loader_seconds = usage.ru_utime + usage.ru_stime - start_usage.ru_utime - start_usage.ru_stime
    wait_until(lambda: cluster.read_gauge("snapshot") >= commit["sequence"], "the load is visible")
    print(
        f"load: {wall_seconds:.1f} s wall, {loader_seconds:.1f} s loader CPU, {node_seconds:.1f} s CPU on all nodes,"
        f" {event_count / (loader_seconds + node_seconds) / 1e6:.2f} million events per CPU second\n"
        f"  peak memory: loader {usage.ru_maxrss * 1024 / 1e9:.1f} GB, node heap {max(heap_sizes) / 1e9:.1f} GB;"
        f" bytes per event and replica: peak {max(disk_sizes) / len(cluster.nodes) / event_count:.1f},"
        f" stored {cluster.read_gauge('stored_bytes') / cluster.read_gauge('stored_events'):.2f}"
    )


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("events", type=Path, help="a directory of files")
    parser.add_argument("directory", type=Path, help="a new directory for the cluster")
    parser.add_argument("--replicas", type=int, choices=(1, 3), default=1)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    arguments.directory.mkdir(parents=True)
    node_count, thread_count = arguments.replicas, math.ceil(len(os.sched_getaffinity(0)) / arguments.replicas)
    with run_cluster(arguments.binary, arguments.directory, arguments.port, thread_count, node_count) as cluster:
        load_files(cluster, arguments.events)
    shutil.rmtree(arguments.directory)


if __name__ == "__main__":
    main()
