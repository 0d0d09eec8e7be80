"""Parameters and results cross the PostgreSQL protocol unchanged, in text and in binary."""

import asyncio
import datetime
import uuid
from decimal import Decimal

import asyncpg
import psycopg
import pytest

from support.sql_oracle import connect

INSTANT = "timestamptz '2025-03-01 00:00:00.25Z'"
EXPRESSIONS = [
    INSTANT,
    f"{INSTANT}::timestamp",
    f"{INSTANT}::date",
    f"ARRAY[{INSTANT}, NULL]",
    f"{INSTANT} - timestamptz '2025-02-27 03:00:00Z'",
    "timestamptz '1890-01-01 00:00:00Z'",
    "time '23:59:59.000001'",
    "NULL::interval",
    "interval '1 year 2 months -3 days 4 hours 6.5 seconds'",
    "interval '-90 minutes'",
    "ARRAY[interval '1 day', NULL]",
    "'Infinity'::float8",
    "0.1::float8 + 0.2::float8",
    "1e-7::float8",
    "0.1::real",
    "ARRAY[1.5, NULL, -0.001]",
    """ARRAY['', 'NULL', NULL, 'a,"b\\']""",
    "decode('00ff5c', 'hex')",
]
VALUES = [
    Decimal("0.05"),
    Decimal("-12345678.000000001"),
    Decimal(100_000_000),
    Decimal("0.00001234"),
    Decimal(0),
    1e-300,
    float("-inf"),
    datetime.date(1969, 12, 31),
    datetime.time(23, 59, 59, 1),
    datetime.datetime.fromisoformat("2025-03-09 02:30:00.000001"),
    datetime.datetime(2025, 11, 2, 7, 30, 0, 1, tzinfo=datetime.UTC),
    datetime.timedelta(days=-3, seconds=5, microseconds=7),
    b"\x00\xff\\",
    [1, None, -(2**63)],
    [Decimal("0.05"), Decimal(7)],
    [datetime.date(2025, 3, 1)],
    [datetime.datetime(2025, 3, 1, tzinfo=datetime.UTC)],
]


@pytest.mark.parametrize("is_binary", [False, True], ids=["text", "binary"])
@pytest.mark.parametrize("time_zone", ["UTC", "Asia/Kathmandu", "America/St_Johns"])
def test_results_equal_those_of_postgresql(connection, postgres, time_zone, is_binary):
    rows = []
    for server in connection, postgres:
        server.execute(f"SET timezone = '{time_zone}'")
        rows.append({it: server.execute(f"SELECT {it}", binary=is_binary).fetchone() for it in EXPRESSIONS})
    assert rows[0] == rows[1]


@pytest.mark.parametrize("placeholder", ["%t", "%b"])
@pytest.mark.parametrize("value", VALUES, ids=repr)
def test_parameter_is_returned_unchanged(connection, placeholder, value):
    connection.execute("SET timezone = 'America/New_York'")
    assert connection.execute(f"SELECT {placeholder}", [value]).fetchall() == [(value,)]


def test_binary_uuid_is_text(connection):
    value = uuid.UUID(int=2**100 + 5)
    assert connection.execute("SELECT %b", [value]).fetchall() == [(str(value),)]


def run_with_pool(cluster, work):
    async def run_work():
        address = {"host": "127.0.0.1", "port": cluster.first_port, "user": "ana"}
        settings = {"timezone": "Asia/Tokyo"}
        async with asyncpg.create_pool(min_size=1, max_size=1, server_settings=settings, **address) as pool:
            return await work(pool)

    return asyncio.run(run_work())


def test_asyncpg_pool_passes_parameters_and_resets_connections(sql_cluster, oracle):
    sql = """SELECT event_id, bid + $1::int FROM ads WHERE channel = ANY($2::text[]) AND revenue > $3 AND timestamp >= $4
        ORDER BY event_id LIMIT $5"""
    parameters = [7, ["video", 'a"b'], Decimal("0.05"), datetime.datetime(2025, 3, 3, tzinfo=datetime.UTC), 20]

    async def fetch_rows(pool):
        await pool.execute("SET timezone = 'Europe/Paris'")
        assert await pool.fetchval("SHOW timezone") == "Asia/Tokyo"
        return [[tuple(row) for row in await pool.fetch(sql, *parameters)] for _ in range(2)]

    expected_rows = oracle.execute(sql, parameters).fetchall()
    assert expected_rows and run_with_pool(sql_cluster, fetch_rows) == [expected_rows] * 2


def test_asyncpg_prepares_again_when_columns_change(sql_cluster, connection):
    async def fetch_rows(pool):
        rows = []
        for columns in "1 AS low, 2 AS high", "4 AS high, 3 AS low", "4.5 AS high, 3 AS low":
            connection.execute(f"CREATE OR REPLACE VIEW bounds AS SELECT {columns}")
            rows.append(dict(await pool.fetchrow("SELECT * FROM bounds")))
        connection.execute("DROP VIEW bounds")
        return rows

    expected_rows = [{"low": 1, "high": 2}, {"low": 3, "high": 4}, {"low": 3, "high": Decimal("4.5")}]
    assert run_with_pool(sql_cluster, fetch_rows) == expected_rows


def test_cursor_lasts_until_its_transaction_ends(sql_cluster):
    async def read_cursor(pool):
        async with pool.acquire() as connection:
            async with connection.transaction():
                cursor = await connection.cursor("SELECT value FROM generate_series(1, 5) ORDER BY 1")
                await connection.execute("SAVEPOINT start; ROLLBACK TO start")
                assert [row[0] for row in await cursor.fetch(2)] == [1, 2]
                assert [row[0] for row in await cursor.fetch(2**31 - 1)] == [3, 4, 5]
                cursor = await connection.cursor("SELECT 1")
            async with connection.transaction():
                with pytest.raises(asyncpg.InvalidCursorNameError):
                    await cursor.fetch(1)

    run_with_pool(sql_cluster, read_cursor)


def test_division_by_zero_has_its_sqlstate(sql_cluster):
    with connect(sql_cluster) as connection, pytest.raises(psycopg.errors.DivisionByZero):
        connection.execute("SELECT 1 / (bid - bid) FROM ads")
