"""Measure what bots and ten times the data cost queries, on one node with generated data.

Each line gives the total CPU and wall time of the queries, then each query's CPU time in the order of the file.
"""

import argparse
import json
import os
import shutil
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from local_cluster import DATASET, Cluster, create_parser, run_cluster
from measure_queries import measure_query


@contextmanager
def load_cluster(arguments: argparse.Namespace, event_count: int, *data_options: str) -> Iterator[Cluster]:
    directory = arguments.directory / "cluster"
    directory.mkdir(parents=True)
    try:
        thread_count = len(os.sched_getaffinity(0))
        with run_cluster(arguments.binary, directory, arguments.port, thread_count, node_count=1) as cluster:
            options = [f"--dataset={DATASET}", f"--events={event_count}", *data_options]
            cluster.run_command("bench", "load", *options)
            yield cluster
    finally:
        shutil.rmtree(directory)


def print_costs(title: str, cluster: Cluster, arguments: argparse.Namespace) -> None:
    queries = json.loads(arguments.queries.read_text()).values()
    results = [measure_query(query, cluster, arguments.repeats) for query in queries]
    cpu_seconds, wall_seconds = (sum(result[key] for result in results) for key in ("cpu_seconds", "wall_seconds"))
    query_seconds = " ".join(f"{result['cpu_seconds']:.3f}" for result in results)
    print(f"{title}: {cpu_seconds:.2f} s CPU, {wall_seconds:.2f} s wall; {query_seconds}", flush=True)


def parse_arguments() -> argparse.Namespace:
    parser = create_parser(__doc__)
    parser.add_argument("directory", type=Path, help="for the node's data, which is deleted afterwards")
    parser.add_argument("--queries", type=Path, default=Path(__file__).with_name("queries.json"))
    parser.add_argument("--events", type=float, default=1e9, help="the size of the history")
    parser.add_argument("--repeats", type=int, default=3)
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    event_count = int(arguments.events)
    with load_cluster(arguments, event_count // 10) as cluster:
        print_costs("a tenth of the events", cluster, arguments)
    with load_cluster(arguments, event_count, "--bots=0") as cluster:
        print_costs("without bots", cluster, arguments)
    with load_cluster(arguments, event_count) as cluster:
        print_costs("with bots", cluster, arguments)


if __name__ == "__main__":
    main()
