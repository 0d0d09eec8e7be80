"""Compare the CPU time of a userseq node and of ClickHouse on many shapes of data and options of queries.

For each query, every form of its SQL runs on both ClickHouse tables, with and without in-order aggregation, and the
cheapest is measured. The engines then take turns. The exit status is 1 if any answers differ. It needs `chdb`.

The work directory keeps each shape's ClickHouse tables, chosen statements and measurements. The printed tables cover
every shape that has been measured there, so several processes can share the shapes.
"""

import argparse
import contextlib
import itertools
import json
import math
import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import date, timedelta
from functools import partial
from pathlib import Path

from clickhouse_tables import SORT_KEYS, ClickHouse
from local_cluster import DATASET, Cluster, Record, run_cluster
from shape_queries import CASES, Case

# The options of `userseq generate`.
SHAPES = {
    "standard": [],
    "60-days": ["--days=60"],
    "200-types": ["--event-types=200"],
    "text-ids": ["--ids=text"],
    "uuids": ["--ids=uuid"],
    "million-urls": ["--pages=12000000"],
    "seconds": ["--resolution=1s"],
    "10-per-user": ["--events-per-user=10"],
    "bots": ["--bots=2", "--bot-events=10e6"],
}
USER_ID_TYPES = {"text-ids": "String", "uuids": "UUID"}
EVENT_COUNT = 30_000_000
ROW_LIMIT = 1000
# A candidate statement is stopped at this multiple of the wall time of the fastest so far.
CANDIDATE_TIMEOUT_FACTOR = 4

# The numbers of each group or path. The first is its size.
Answer = dict[tuple[str | None, ...], list[float]]


def measure_call(read_cpu_seconds: Callable[[], float], function: Callable[[], object]) -> float:
    start_seconds = read_cpu_seconds()
    function()
    return read_cpu_seconds() - start_seconds


def choose_statement(clickhouse: ClickHouse, case: Case) -> str:
    # userseq's limit counts groups and not their periods.
    limit = "" if "interval" in case.query else f"LIMIT {ROW_LIMIT}"
    cpu_seconds, timeout_seconds = {}, 600.0
    for is_in_order, form, table in itertools.product([0, 1], case.statements, SORT_KEYS):
        statement = f"{form.replace('$events', table)} ORDER BY numbers[1] DESC {limit}"
        statement += f" SETTINGS optimize_aggregation_in_order = {is_in_order}"
        run_statement = partial(clickhouse.execute, f"{statement}, max_execution_time = {timeout_seconds}")
        start_time = time.monotonic()
        try:
            cpu_seconds[statement] = measure_call(time.process_time, run_statement)
        except RuntimeError as error:
            if "TIMEOUT_EXCEEDED" not in str(error):
                raise
        timeout_seconds = min(timeout_seconds, CANDIDATE_TIMEOUT_FACTOR * (time.monotonic() - start_time))
    return min(cpu_seconds, key=cpu_seconds.__getitem__)


def read_userseq_answer(response: bytes) -> Answer:
    answer = {}
    for row in json.loads(response)["rows"]:
        key = [*row.get("group", row.get("path")), *(row[name] for name in ["period", "cohort"] if name in row)]
        size = [row[name] for name in ["cohort_size", "conversions", "reach", "events"] if name in row][:1]
        users = row.get("users", [])
        buckets = [bucket["users"] for bucket in row.get("time_to_convert", {}).get("buckets", [])]
        answer[tuple(key)] = size + (users if isinstance(users, list) else [users]) + buckets
    return answer


def read_clickhouse_answer(clickhouse: ClickHouse, statement: str, query: Record) -> Answer:
    def decode_label(name: str, code: int) -> str | None:
        return str(date(1970, 1, 1) + timedelta(days=code)) if name == "day" else clickhouse.labels.get((name, code))

    names = [query["label"]] * (query["depth"] + 1) if "label" in query else [*query.get("breakdown", []), "day"]
    return {tuple(map(decode_label, names, codes)): numbers for codes, numbers in clickhouse.fetch_rows(statement)}


def are_answers_equal(left: Answer, right: Answer) -> bool:
    """The engines may cut rows of equal size differently at the limit, so the smallest rows need only equal sizes."""

    def are_close(left_numbers: list[float], right_numbers: list[float]) -> bool:
        is_close = partial(math.isclose, rel_tol=1e-9, abs_tol=1e-6)
        return len(left_numbers) == len(right_numbers) and all(map(is_close, left_numbers, right_numbers))

    left_sizes, right_sizes = (sorted(numbers[0] for numbers in answer.values()) for answer in [left, right])
    if not left or not are_close(left_sizes, right_sizes):
        return False
    return all(
        are_close(numbers, right[key]) if key in right else len(left) == ROW_LIMIT and numbers[0] == left_sizes[0]
        for key, numbers in left.items()
    )


def measure_case(cluster: Cluster, clickhouse: ClickHouse, query: Record, statement: str, repeat_count: int) -> Record:
    body = json.dumps(query | {"limit": ROW_LIMIT, "cache": False, "timeout": "600s"}).encode()

    def run_query() -> bytes:
        with cluster.open_connection() as connection:
            return cluster.send_request(connection, f"/v1/datasets/{DATASET}/query", body)

    answers = read_userseq_answer(run_query()), read_clickhouse_answer(clickhouse, statement, query)
    result: Record = {"statement": statement, "is_equal": are_answers_equal(*answers), "userseq": [], "clickhouse": []}
    for _ in range(repeat_count):
        result["userseq"].append(measure_call(cluster.read_cpu_seconds, run_query))
        result["clickhouse"].append(measure_call(time.process_time, partial(clickhouse.execute, statement)))
    return result


def read_results(shape_directory: Path) -> dict[str, Record]:
    path = shape_directory / "results.json"
    return dict(json.loads(path.read_text())) if path.exists() else {}


def measure_shape(arguments: argparse.Namespace, shape: str) -> None:
    directory = arguments.work_directory.resolve() / shape
    results = read_results(directory)
    with (
        contextlib.closing(ClickHouse(directory / "clickhouse", arguments.threads)) as clickhouse,
        tempfile.TemporaryDirectory(dir=directory) as node_directory,
        run_cluster(arguments.binary, Path(node_directory), arguments.port, arguments.threads, node_count=1) as cluster,
    ):
        with tempfile.TemporaryDirectory(dir=directory) as parquet_directory:
            cluster.run_command("generate", parquet_directory, f"--events={EVENT_COUNT}", *SHAPES[shape])
            cluster.run_command("load", DATASET, *sorted(Path(parquet_directory).glob("*.parquet")))
            cluster.run_command("dataset", "compact", DATASET)
            if not clickhouse.has_events():
                clickhouse.load_events(Path(parquet_directory), USER_ID_TYPES.get(shape, "UInt64"))
        for table in SORT_KEYS:
            clickhouse.execute(f"SELECT sum(ignore(*)) FROM {table}")
        for name in arguments.query or CASES:
            statement = results[name]["statement"] if name in results else choose_statement(clickhouse, CASES[name])
            result = results[name] = measure_case(cluster, clickhouse, CASES[name].query, statement, arguments.repeats)
            (directory / "results.json").write_text(json.dumps(results))
            print(f"{shape}, {name}: {format_milliseconds(result)} ms, {format_ratio(result)}", file=sys.stderr)


def format_milliseconds(result: Record) -> str:
    return " / ".join(f"{1000 * statistics.median(result[engine]):,.0f}" for engine in ["userseq", "clickhouse"])


def format_ratio(result: Record) -> str:
    """Return the least favorable ratio: ClickHouse's fastest run over userseq's slowest."""
    ratio = min(result["clickhouse"]) / max(result["userseq"])
    return f"{ratio:.{1 if ratio < 10 else 0}f}" if result["is_equal"] else "answers differ"


def print_table(title: str, results: dict[str, dict[str, Record]], format_cell: Callable[[Record], str]) -> None:
    print(f"{title}\n\n| query | {' | '.join(results)} |\n|---|{'--:|' * len(results)}")
    for name in CASES:
        cells = [format_cell(cases[name]) if name in cases else "" for cases in results.values()]
        print(f"| {name} | {' | '.join(cells)} |")
    print()


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--binary", default="target/release/userseq")
    parser.add_argument("--port", type=int, default=7700)
    parser.add_argument("--threads", type=int, default=4, help="of each engine")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--shape", action="append", choices=SHAPES, help="by default all")
    parser.add_argument("--query", action="append", choices=CASES, help="by default all")
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    for shape in arguments.shape or SHAPES:
        measure_shape(arguments, shape)
    results = {shape: cases for shape in SHAPES if (cases := read_results(arguments.work_directory / shape))}
    print_table("ClickHouse's least CPU time over userseq's greatest:", results, format_ratio)
    print_table("Median CPU milliseconds, userseq / ClickHouse:", results, format_milliseconds)
    sys.exit(not all(result["is_equal"] for cases in results.values() for result in cases.values()))


if __name__ == "__main__":
    main()
