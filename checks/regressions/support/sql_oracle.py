"""Writes the same history to a cluster and to DuckDB, and compares their answers to SQL."""

import datetime
import decimal

import duckdb
import psycopg

EVENTS_SQL = """
SELECT CASE WHEN i % 9 = 0 THEN 'bot' WHEN u % 2 = 0 THEN u::text ELSE 'a-user-with-a-long-id-' || u END AS user_id,
  timestamptz '2025-03-01 00:00:00Z' + to_minutes((hash(i, 1) % 57600)::int // 7 * 7) AS timestamp,
  ['impression', 'impression', 'impression', 'click', 'page_view', 'purchase'][1 + (hash(i * 7) % 6)::int] AS event_type,
  'e' || i AS event_id,
  CASE WHEN event_type <> 'purchase' THEN 'campaign-' || hash(i * 11 + {version}) % 12 END AS campaign,
  CASE WHEN i % 7 > 0 THEN ['search', 'social', 'video'][1 + (hash(i * 13) % 3)::int] END AS channel,
  CASE WHEN i % 5 > 0 THEN (hash(i * 17 + {version}) % 100)::bigint - 10 END AS bid,
  CASE WHEN event_type = 'purchase' THEN ((hash(i * 19) % 50000)::int * 0.01)::decimal(10, 2) END AS revenue,
  CASE WHEN i % 3 > 0 THEN i % 4 = 0 END AS is_mobile
FROM (SELECT i, hash(i) % 900 AS u FROM range({rows}) numbers(i))
"""
TABLES = {
    "campaigns": (
        "campaign",
        """SELECT 'campaign-' || i AS campaign, 'advertiser-' || i % 4 AS advertiser, 100 * i AS budget
        FROM range(2, 15) numbers(i)""",
    ),
    "crm": ("user_id", "SELECT i::text AS user_id, 'tier-' || i % 3 AS tier FROM range(0, 1200, 4) numbers(i)"),
}


def connect(cluster, index=0, **options):
    return psycopg.connect(host="127.0.0.1", port=cluster.first_port + index, user="ana", autocommit=True, **options)


def create_oracle():
    oracle = duckdb.connect(config={"threads": 2})
    oracle.execute("SET timezone = 'UTC'; SET integer_division = true; SET default_null_order = 'postgres'")
    return oracle


def write_history(cluster, scale=1):
    """Create the dataset `ads` with a base, deltas, replaced and erased rows, a bot and two tables. Return its twin."""
    oracle = create_oracle()

    def export_rows(name, sql):
        oracle.execute(f"COPY ({sql}) TO '{cluster.directory / name}'")
        return cluster.directory / name

    def write_events(command, rows, version=0):
        sql = EVENTS_SQL.format(rows=rows, version=version)
        cluster.run_checked_command(command, "ads", export_rows("events.parquet", sql))
        oracle.execute(f"CREATE TABLE IF NOT EXISTS ads AS {sql}")
        oracle.execute(f"DELETE FROM ads WHERE event_id IN (SELECT event_id FROM ({sql})); INSERT INTO ads {sql}")

    write_events("load", f"{16000 * scale}")
    write_events("ingest", f"{16000 * scale}, {19000 * scale}")
    write_events("load", f"0, {19000 * scale}, 13", version=1)
    write_events("ingest", f"{19000 * scale}, {20000 * scale}")
    for name, (key, sql) in TABLES.items():
        cluster.run_checked_command("table", "put", "ads", name, "--key", key, export_rows("table.parquet", sql))
        oracle.execute(f"CREATE TABLE {name} AS {sql}")
    cluster.run_checked_command("erase", "--yes", "ads", "8", "a-user-with-a-long-id-9")
    for name in ("ads", "crm"):
        oracle.execute(f"DELETE FROM {name} WHERE user_id IN ('8', 'a-user-with-a-long-id-9')")
    for index in range(cluster.node_count):
        # This request waits until the node's snapshot has every acknowledged commit.
        assert cluster.request("GET", "/v1/datasets/ads/tables", index=index)[0] == 200
    return oracle


def normalize_value(value):
    """Decimals stay exact. Floating-point numbers keep 10 digits, since the order of their additions differs."""
    if isinstance(value, float):
        return decimal.Decimal(f"{value:.10g}").normalize() + 0
    if isinstance(value, (int, decimal.Decimal)):
        return decimal.Decimal(value).normalize() + 0
    if isinstance(value, datetime.datetime):
        return value.astimezone(datetime.UTC) if value.tzinfo else value
    return value


def assert_same_rows(connection, oracle, sql):
    rows, expected_rows = (
        [tuple(map(normalize_value, row)) for row in engine.execute(sql).fetchall()] for engine in (connection, oracle)
    )
    if "ORDER BY" not in sql.rpartition(")")[2]:
        rows, expected_rows = sorted(rows, key=repr), sorted(expected_rows, key=repr)
    first_difference = next(((row, expected) for row, expected in zip(rows, expected_rows) if row != expected), None)
    assert (len(rows), first_difference) == (len(expected_rows), None), sql
    return rows
