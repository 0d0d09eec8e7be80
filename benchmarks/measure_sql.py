"""Compare the CPU time of SQL on one node with DuckDB's on a table sorted by user, and check that the rows are equal.

It also prints the memory of an idle node, and the time that SQL adds to a native analysis. Needs the package `duckdb`.
"""

import argparse
import importlib
import json
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from local_cluster import DATASET, Cluster, create_parser, run_cluster

STATEMENTS = {
    "clicks_by_campaign": """SELECT campaign, count(*) FILTER (WHERE event_type = 'click'), count(*) FROM events
        WHERE event_type IN ('impression', 'click') GROUP BY 1""",
    "reach_by_channel": "SELECT channel, count(DISTINCT user_id) FROM events GROUP BY 1",
    "frequency": """SELECT least(n, 10), count(*) FROM (
        SELECT user_id, count(*) AS n FROM events WHERE event_type = 'impression' GROUP BY 1) counts GROUP BY 1""",
    "sessions": """SELECT count(*) FROM (
        SELECT timestamp - lag(timestamp) OVER (PARTITION BY user_id ORDER BY timestamp) AS gap FROM events) gaps
        WHERE gap IS NULL OR gap > interval '30 minutes'""",
    "purchases_after_click": """SELECT count(*) FROM events p WHERE event_type = 'purchase' AND EXISTS (
        SELECT 1 FROM events c WHERE c.user_id = p.user_id AND c.event_type = 'click'
        AND c.timestamp BETWEEN p.timestamp - interval '1 day' AND p.timestamp)""",
    "channel_overlap": """WITH exposed AS (SELECT DISTINCT user_id, channel FROM events WHERE event_type = 'impression')
        SELECT a.channel, b.channel, count(*) FROM exposed a JOIN exposed b
        ON a.user_id = b.user_id AND a.channel < b.channel GROUP BY 1, 2""",
}
ANALYSIS = json.dumps({"type": "count", "events": {"event": "purchase"}, "cache": False})


def measure_median(run: Callable[[], Any], read_clock: Callable[[], float], repeat_count: int) -> tuple[float, Any]:
    """Return the median seconds of `run` after a first call, and the result of that call."""
    result, seconds = run(), []
    for _ in range(repeat_count):
        start_seconds = read_clock()
        run()
        seconds.append(read_clock() - start_seconds)
    return statistics.median(seconds), result


def compare_statements(cluster: Cluster, events_directory: Path, arguments: argparse.Namespace) -> None:
    database = importlib.import_module("duckdb").connect(config={"threads": arguments.threads})
    database.execute("SET timezone = 'UTC'")
    database.execute(f"CREATE TABLE events AS FROM '{events_directory}/*.parquet' ORDER BY user_id, timestamp")

    def run_in_duckdb(sql: str) -> Any:
        return [list(row) for row in database.execute(sql).fetchall()]

    with cluster.open_connection() as connection:

        def run_sql(sql: str) -> Any:
            return json.loads(cluster.send_request(connection, "/v1/sql", json.dumps({"sql": sql}).encode()))["rows"]

        run_json = partial(cluster.send_request, connection, f"/v1/datasets/{DATASET}/query", ANALYSIS.encode())
        for name, run in {
            "JSON": run_json,
            "SQL": partial(run_sql, f"SELECT * FROM analysis('events', '{ANALYSIS}')"),
        }.items():
            print(f"an analysis through {name}: {1000 * measure_median(run, time.perf_counter, 50)[0]:.1f} ms")
        for name, sql in STATEMENTS.items():
            seconds, rows = measure_median(partial(run_sql, sql), cluster.read_cpu_seconds, arguments.repeats)
            duckdb_seconds, expected_rows = measure_median(
                partial(run_in_duckdb, sql), time.process_time, arguments.repeats
            )
            verdict = "equal" if sorted(rows, key=repr) == sorted(expected_rows, key=repr) else "DIFFERENT"
            print(f"{name}: {seconds:.2f} s of CPU, DuckDB {duckdb_seconds:.2f} s; {verdict} rows", flush=True)


def main() -> None:
    parser = create_parser(__doc__)
    parser.add_argument("--events", default="50e6")
    parser.add_argument("--threads", type=int, default=8)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        subprocess.run([arguments.binary, "generate", directory / "events", "--events", arguments.events], check=True)
        with run_cluster(arguments.binary, directory, arguments.port, arguments.threads, node_count=1) as cluster:
            print(f"an idle node: {cluster.nodes[0].read_process_bytes('status', 'VmRSS') / 1e6:.0f} MB")
            cluster.run_command("load", DATASET, directory / "events")
            compare_statements(cluster, directory / "events", arguments)


if __name__ == "__main__":
    main()
