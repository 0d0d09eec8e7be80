"""Measure queries on a local three-node cluster: the CPU time of the whole node processes, and wall time.

The events are loaded once and the data directory is reused. Each query runs once as a warm-up and then `--repeats`
times with every cache off. Linux only, since CPU time is read from the kernel's per-process clocks.
"""

import argparse
import json
import statistics
import time
from pathlib import Path

from local_cluster import DATASET, Cluster, Record, create_parser, run_cluster
from measure_load import load_files


def load_events(arguments: argparse.Namespace, cluster: Cluster) -> None:
    """Load the events unless an earlier run did, and print what that cost."""
    marker_path = arguments.data_directory / "loaded"
    if marker_path.exists():
        return
    load_files(cluster, arguments.events)
    cluster.run_command("dataset", "compact", DATASET)
    marker_path.touch()


def measure_query(query: Record, cluster: Cluster, repeat_count: int) -> Record:
    body = json.dumps(query | {"cache": False, "timeout": "600s"}).encode()
    cpu_seconds, wall_seconds = [], []
    with cluster.open_connection() as connection:
        for _ in range(1 + repeat_count):
            start_cpu, start_time = cluster.read_cpu_seconds(), time.perf_counter()
            response_body = cluster.send_request(connection, f"/v1/datasets/{DATASET}/query", body)
            wall_seconds.append(time.perf_counter() - start_time)
            cpu_seconds.append(cluster.read_cpu_seconds() - start_cpu)
    return {
        "cpu_seconds": statistics.median(cpu_seconds[1:]),
        "wall_seconds": statistics.median(wall_seconds[1:]),
        "response": json.loads(response_body),
    }


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("events", type=Path, help="a directory of Parquet files")
    parser.add_argument("queries", type=Path, help="a JSON object of queries by name")
    parser.add_argument("data_directory", type=Path, help="the cluster's directory, reused by later runs")
    parser.add_argument("--threads", type=int, default=5, help="scan threads per node")
    parser.add_argument("--repeats", type=int, default=5)
    parser.add_argument("--output", type=Path, help="a JSON file for the measurements and responses")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    results = {}
    with run_cluster(arguments.binary, arguments.data_directory, arguments.port, arguments.threads) as cluster:
        load_events(arguments, cluster)
        for name, query in json.loads(arguments.queries.read_text()).items():
            result = results[name] = measure_query(query, cluster, arguments.repeats)
            print(f"{name:24} {result['wall_seconds']:7.3f} s wall {result['cpu_seconds']:7.3f} s CPU", flush=True)
    print(f"total {sum(result['cpu_seconds'] for result in results.values()):.3f} s CPU")
    if arguments.output:
        arguments.output.write_text(json.dumps(results))


if __name__ == "__main__":
    main()
