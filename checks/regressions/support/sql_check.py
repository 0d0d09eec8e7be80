"""Compares the rows of generated statements on a cluster with those on PostgreSQL.

python -m support.sql_check --seed 1 --count 10000 --jobs 4 --generator nested
"""

import argparse
import json
import math
import sys
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import asdict, dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any

import psycopg

from .harness import Cluster
from .postgres_comparison import SPEND_SQL
from .postgres_server import copy_tables, run_postgres
from .sql_expression_generator import ExpressionGenerator
from .sql_generator import StatementGenerator
from .sql_oracle import EVENTS_SQL, TABLES, connect, create_oracle

GENERATORS: dict[str, type[StatementGenerator | ExpressionGenerator]] = {
    "nested": StatementGenerator,
    "expressions": ExpressionGenerator,
}
TIME_ZONES = ["UTC", "America/New_York", "Asia/Tokyo"]
# A larger result is skipped, since comparing it takes seconds and shows nothing new.
MAX_ROW_COUNT = 20_000


@dataclass(frozen=True)
class Outcome:
    # `right`, `refused`, `over_budget`, `error`, `wrong`, or `skipped` if PostgreSQL has no quick answer.
    kind: str
    seed: str
    sql: str
    detail: str = ""


@contextmanager
def run_servers() -> Iterator[tuple[Cluster, str]]:
    """Yield three nodes and the address of PostgreSQL. Both have 100 events of 15 users, some ingested live, and three tables."""
    with Cluster(3, node_options=["--memory-limit", "2GB"]) as cluster, run_postgres() as postgres_address:
        oracle, path = create_oracle(), cluster.directory / "rows.parquet"
        events_sql = EVENTS_SQL.format(rows=100, version=0).replace("% 900", "% 14").replace("% 57600", "% 14400")
        oracle.execute(f"CREATE TABLE ads AS {events_sql}")
        for command, condition in [("load", "rowid < 75"), ("ingest", "rowid >= 75")]:
            oracle.execute(f"COPY (FROM ads WHERE {condition}) TO '{path}'")
            cluster.run_checked_command(command, "ads", path)
        for name, (key, sql) in {**TABLES, "spend": (None, SPEND_SQL)}.items():
            oracle.execute(f"CREATE TABLE {name} AS FROM ({sql}) LIMIT 10; COPY {name} TO '{path}'")
            cluster.run_checked_command("table", "put", "ads", name, *(["--key", key] if key else []), path)
        for index in range(cluster.node_count):
            # This request waits until the node's snapshot has every acknowledged commit.
            assert cluster.request("GET", "/v1/datasets/ads/tables", index=index)[0] == 200
        with psycopg.connect(postgres_address, autocommit=True) as postgres:
            copy_tables(oracle, postgres)
        yield cluster, postgres_address


def are_equal(value: Any, expected: Any) -> bool:
    is_inexact = isinstance(value, float) or (isinstance(value, Decimal) and not isinstance(expected, int))
    if is_inexact and isinstance(expected, int | float | Decimal):
        return math.isclose(value, expected, rel_tol=1e-11, abs_tol=1e-11)
    if isinstance(value, datetime) and isinstance(expected, datetime) and value.tzinfo and expected.tzinfo:
        return value.timestamp() == expected.timestamp()
    return bool(value == expected)


def describe_difference(rows: list[Any], expected_rows: list[Any], is_ordered: bool) -> str:
    if not is_ordered:
        rows, expected_rows = (
            sorted(it, key=lambda row: [(value is None, value) for value in row]) for it in (rows, expected_rows)
        )
    pairs = zip(rows, expected_rows)
    first_pair = next((pair for pair in pairs if not all(map(are_equal, *pair))), None)
    if first_pair is None and len(rows) == len(expected_rows):
        return ""
    return f"{len(rows)} rows for {len(expected_rows)}; first actual and expected row that differ: {first_pair}"


def fetch_without_sorts(postgres: psycopg.Connection[Any], sql: str) -> list[Any]:
    """PostgreSQL 15 can omit the ORDER BY above sorted grouping sets that have one column under two names."""
    with postgres.transaction():
        postgres.execute("SET LOCAL enable_sort = off; SET LOCAL statement_timeout = 0")
        return postgres.execute(sql).fetchall()


def check_statement(
    connection: psycopg.Connection[Any], postgres: psycopg.Connection[Any], generator_name: str, seed: str
) -> Outcome:
    generator = GENERATORS[generator_name](seed)
    sql, is_ordered = generator.generate_statement()
    setting = f"SET timezone = '{generator.choose(TIME_ZONES)}'"
    try:
        postgres.execute(setting)
        cursor = postgres.execute(sql)
    except psycopg.Error as error:
        return Outcome("skipped", seed, sql, str(error))
    if cursor.rowcount > MAX_ROW_COUNT:
        return Outcome("skipped", seed, sql, f"{cursor.rowcount} rows")
    try:
        connection.execute(setting)
        rows = connection.execute(sql).fetchall()
    except (psycopg.errors.ProgramLimitExceeded, psycopg.errors.QueryCanceled) as error:
        return Outcome("over_budget", seed, sql, str(error))
    except psycopg.Error as error:
        return Outcome("refused" if str(error).startswith("not supported") else "error", seed, sql, str(error))
    difference = describe_difference(rows, cursor.fetchall(), is_ordered)
    if difference and not describe_difference(rows, fetch_without_sorts(postgres, sql), is_ordered):
        return Outcome("skipped", seed, sql, f"only another plan of PostgreSQL has these rows; {difference}")
    return Outcome("wrong" if difference else "right", seed, sql, difference and f"{setting}: {difference}")


def check_statements(
    servers: tuple[Cluster, str], generator_name: str, seeds: list[str], node_index: int
) -> Iterator[Outcome]:
    cluster, postgres_address = servers
    with (
        connect(cluster, node_index % cluster.node_count, prepare_threshold=None) as connection,
        psycopg.connect(postgres_address, autocommit=True, options="-c statement_timeout=1s -c jit=off") as postgres,
    ):
        for seed in seeds:
            yield check_statement(connection, postgres, generator_name, seed)


def main() -> None:
    parser = argparse.ArgumentParser(
        description="Prints each statement that is not right as JSON, and then the counts."
    )
    parser.add_argument("--generator", choices=GENERATORS, default="nested")
    parser.add_argument("--seed", default="1")
    parser.add_argument("--count", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    seeds = [f"{arguments.seed}.{index}" for index in range(arguments.count)]

    def run_job(index: int) -> Counter[str]:
        counts: Counter[str] = Counter()
        for outcome in check_statements(servers, arguments.generator, seeds[index :: arguments.jobs], index):
            counts[outcome.kind] += 1
            if outcome.kind != "right":
                print(json.dumps(asdict(outcome)) + "\n", end="", flush=True)
        return counts

    with run_servers() as servers, ThreadPoolExecutor(arguments.jobs) as executor:
        counts = sum(executor.map(run_job, range(arguments.jobs)), Counter[str]())
    print(json.dumps(counts))
    sys.exit(counts["wrong"] > 0)


if __name__ == "__main__":
    main()
