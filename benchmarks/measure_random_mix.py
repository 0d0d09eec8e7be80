"""Measure the CPU time per stored event of every query that `userseq bench list` printed, on one node.

Each query runs once as a warm-up, and then `--repeats` times with every cache of results off. Options that this script
does not know, such as `--shape=wide`, are those of the data. The node has one scan thread per core of this process.
"""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

from local_cluster import Record, create_parser
from measure_costs import load_cluster
from measure_queries import measure_query

NANOSECONDS_PER_SECOND = 1e9
PRINTED_QUERY_COUNT = 5


def name_kind(query: Record) -> str:
    return "held funnel" if "hold_constant" in query else str(query["type"])


def print_costs(costs: list[tuple[float, Record]]) -> None:
    """Print the distribution of the `costs` of each kind of query, in nanoseconds, and the costliest queries."""
    costs_by_kind = defaultdict(list)
    for cost, query in costs:
        costs_by_kind[name_kind(query)].append(cost)
    print(f"{'ns per event':14}{'queries':>8}{'mean':>8}{'median':>8}{'p90':>8}{'p99':>8}{'max':>8}")
    for kind, values in [*sorted(costs_by_kind.items()), ("all", [cost for cost, _ in costs])]:
        values.sort()
        figures = [
            statistics.mean(values),
            *(values[int(share * len(values))] for share in (0.5, 0.9, 0.99)),
            values[-1],
        ]
        print(f"{kind:14}{len(values):8}" + "".join(f"{figure:8.2f}" for figure in figures))
    for cost, query in sorted(costs, key=lambda pair: -pair[0])[:PRINTED_QUERY_COUNT]:
        print(f"{cost:.1f} ns: {json.dumps(query)}")


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser(__doc__)
    parser.add_argument("queries", type=Path, help="a file with one query to a line")
    parser.add_argument("directory", type=Path, help="for the node's data, which is deleted afterwards")
    parser.add_argument("--events", type=float, default=1e8, help="the size of the history")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--output", type=Path, help="a JSON file for the cost of each query")
    return parser.parse_known_args()


def main() -> None:
    arguments, data_options = parse_arguments()
    queries = [json.loads(line) for line in arguments.queries.read_text().splitlines()]
    with load_cluster(arguments, int(arguments.events), *data_options) as cluster:
        seconds = [measure_query(query, cluster, arguments.repeats)["cpu_seconds"] for query in queries]
    costs = [NANOSECONDS_PER_SECOND * cpu_seconds / arguments.events for cpu_seconds in seconds]
    print_costs(list(zip(costs, queries, strict=True)))
    if arguments.output:
        arguments.output.write_text(json.dumps(costs))


if __name__ == "__main__":
    main()
