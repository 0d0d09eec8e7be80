"""Measure the CPU time per stored event of a query mix on one node: with a day of the live feed, then compacted.

Ranges end now, no query repeats within a state, and each must return the same rows in both. The warm-up has the first
executions, and is reported apart. Options that this script does not know, such as `--shape=wide`, are those of the
data. The node has one scan thread per core of this process.
"""

import argparse
import dataclasses
import hashlib
import json
import os
import shutil
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path

from local_cluster import DATASET, Cluster, Record, create_parser, run_cluster

NANOSECONDS_PER_SECOND = 1e9
PRINTED_QUERY_COUNT = 3


@dataclasses.dataclass
class Measurement:
    nanoseconds_per_event: float
    rows_digest: str


def name_kind(query: Record) -> str:
    if '"op": "eq", "property": "advertiser"' in json.dumps(query, sort_keys=True):
        return "one advertiser"
    details = ["held"] if "hold_constant" in query else query.get("models", [])[:1]
    return " ".join([query["type"], *details])


def round_float(text: str) -> float:
    """Round `text` to 6 significant digits: the last digits of time decay differ between releases."""
    return float(f"{float(text):.6g}")


def combine_digests(measurements: list[Measurement]) -> str:
    return hashlib.sha256("".join(item.rows_digest for item in measurements).encode()).hexdigest()[:8]


def measure_query(cluster: Cluster, query: Record) -> Measurement:
    body = json.dumps(query | {"cache": False, "timeout": "600s"}).encode()
    with cluster.open_connection() as connection:
        connection.connect()
        start_seconds = cluster.read_cpu_seconds()
        response_body = cluster.send_request(connection, f"/v1/datasets/{DATASET}/query", body)
        seconds = cluster.read_cpu_seconds() - start_seconds
    response = json.loads(response_body, parse_float=round_float)
    digest = hashlib.sha256(json.dumps(response["rows"]).encode()).hexdigest()
    return Measurement(NANOSECONDS_PER_SECOND * seconds / response["stats"]["event_count"], digest)


def measure_states(
    arguments: argparse.Namespace, data_options: list[str], queries: list[Record], directory: Path
) -> list[list[Measurement]]:
    """Return the measurements of `queries` in the evening, and those after compaction."""
    files, thread_count = directory / "files", len(os.sched_getaffinity(0))
    node_options = [f"--memory-limit={arguments.memory_limit}"] if arguments.memory_limit else []
    subprocess.run([arguments.driver, "generate", files, *data_options], check=True, stdout=subprocess.DEVNULL)
    with run_cluster(arguments.binary, directory, arguments.port, thread_count, 1, None, node_options) as cluster:
        cluster.run_command("load", DATASET, files)
        shutil.rmtree(files)
        cluster.run_command("dataset", "compact", DATASET)
        feed_options = [f"--dataset={DATASET}", "--already-loaded", "--concurrency=16", "--no-verify"]
        driver = dataclasses.replace(cluster, binary=arguments.driver)
        driver.run_command("bench", "evening", *feed_options, *data_options)
        evening = [measure_query(cluster, query) for query in queries]
        cluster.run_command("dataset", "compact", DATASET)
        return [evening, [measure_query(cluster, query) for query in queries]]


def print_costs(queries: list[Record], states: list[list[Measurement]], warm_up_count: int) -> None:
    indexes_by_kind = defaultdict(list)
    timed_indexes = list(range(warm_up_count, len(queries)))
    for index in timed_indexes:
        indexes_by_kind[name_kind(queries[index])].append(index)
    print(f"{'ns per event':28}{'queries':>8}{'evening':>10}{'max':>8}{'compacted':>10}{'max':>8}  answers")
    totals = [("warm-up", list(range(warm_up_count))), ("all", timed_indexes)]
    for kind, indexes in [*sorted(indexes_by_kind.items()), *totals]:
        costs = [[state[index].nanoseconds_per_event for index in indexes] for state in states]
        columns = "".join(f"{statistics.mean(values):10.3f}{max(values):8.2f}" for values in costs if values)
        print(f"{kind:28}{len(indexes):8}{columns}  {combine_digests([states[0][index] for index in indexes])}")
    for index in sorted(timed_indexes, key=lambda index: -states[0][index].nanoseconds_per_event)[:PRINTED_QUERY_COUNT]:
        print(f"{states[0][index].nanoseconds_per_event:.1f} ns: {json.dumps(queries[index])}", file=sys.stderr)


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = create_parser(__doc__)
    parser.allow_abbrev = False
    parser.add_argument("directory", type=Path, help="for the events and the node's data, which are deleted afterwards")
    parser.add_argument("--driver", default=parser.get_default("binary"), help="makes the events and the queries")
    parser.add_argument("--events", default="100e6", help="the size of the history")
    parser.add_argument("--mix", default="analyst")
    parser.add_argument("--queries", type=int, default=150)
    parser.add_argument("--warm-up", type=int, default=30, help="the number of queries before those")
    parser.add_argument("--query-seed", type=int, default=1)
    parser.add_argument("--memory-limit")
    arguments, data_options = parser.parse_known_args()
    return arguments, [f"--events={arguments.events}", *data_options]


def main() -> None:
    arguments, data_options = parse_arguments()
    mix_options = [f"--mix={arguments.mix}", f"--query-seed={arguments.query_seed}"]
    command = [arguments.driver, "bench", "list", f"--queries={arguments.warm_up + arguments.queries}", *mix_options]
    queries = [json.loads(line) for line in subprocess.check_output([*command, *data_options]).splitlines()]
    with tempfile.TemporaryDirectory(dir=arguments.directory) as directory:
        states = measure_states(arguments, data_options, queries, Path(directory))
    print_costs(queries, states, arguments.warm_up)
    if combine_digests(states[0]) != combine_digests(states[1]):
        sys.exit("some answers changed with the compaction")


if __name__ == "__main__":
    main()
