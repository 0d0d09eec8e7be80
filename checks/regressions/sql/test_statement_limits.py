"""A statement within the limits is answered, and one beyond them is refused before it takes time, stack or memory."""

import asyncio
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import asyncpg
import psycopg
import pytest
from test_memory import nest_calls, read_peak_bytes

from support.harness import Cluster, wait_until
from support.sql_oracle import connect

MEMORY_LIMIT_BYTES = 500_000_000
CONSTANTS = ",".join(map(str, range(20_000)))
OPERANDS = " UNION ALL ".join(["SELECT bid FROM {0}"] * 160)
ANSWERED_EXPRESSIONS = {
    "calls": nest_calls("abs({})", "bid", 250),
    "parentheses": nest_calls("({})", "bid", 250),
    "pattern": "CASE WHEN repeat('a.', 12) ~ repeat('(\\w+)\\.', 4 * bid) THEN bid + levenshtein(user_id, 'ana') END",
    "casts": nest_calls("CAST({} AS bigint)", "bid", 250),
    "subqueries": "(" + nest_calls("SELECT bid FROM ({}) t", "SELECT bid FROM ads", 100) + ")",
}
REFUSED_STATEMENTS = {
    "syntax_error_in_casts": ("SELECT " + nest_calls("CAST({} AS int)", "1 +", 60), "nests too deeply"),
    "nested_joins": (nest_calls("SELECT * FROM (({}) a CROSS JOIN ads)", "SELECT * FROM ads", 50), "nests too deeply"),
    "intervals": ("SELECT " + "INTERVAL " * 25_000, "nests too deeply"),
    "calls_beside_system_catalog": ("SELECT current_user, " + nest_calls("abs({})", "1", 60), "nests too deeply"),
    "dimensions": ("SELECT NULL::int" + "[1]" * 80_000, "dimensions"),
    "array_types": ("SELECT NULL::" + "ARRAY<" * 40_000, "dimensions"),
    "fields": ("SELECT (bid)" + ".a" * 50_000 + " FROM ads", "recursion limit"),
    "arrow_type": ("SELECT arrow_cast(NULL, '" + "List(" * 40_000 + "')", "at most 256 bytes"),
    "nested_arrays": ("SELECT " + nest_calls("ARRAY[{}]", "1", 200), "levels"),
    "pattern": ("SELECT repeat('a', 3000000) ~ (repeat('(a|b)*a', 3000) || 'c')", "3000 groups"),
    "computed_pattern": ("SELECT regexp_count(user_id, repeat('(a|b)*a', 1000 * bid)) FROM ads", "3000 groups"),
    "edit_distance": ("SELECT levenshtein(repeat('a', 300000), repeat('b', 300000))", "memory budget"),
    "columns": ("SELECT 1" + ",1" * 20_000, "1664 columns"),
    "statements": ("SELECT 1;" * 20_000, "1000 statements"),
    "reused_list": (
        f"WITH t AS (SELECT bid FROM ads WHERE bid IN ({CONSTANTS})) {OPERANDS.format('t')}",
        "memory budget",
    ),
    "filter_of_union": (f"SELECT * FROM ({OPERANDS.format('ads')}) t WHERE bid IN ({CONSTANTS})", "memory budget"),
    "reused_alias": (f"SELECT bid IN ({CONSTANTS}) FROM ads GROUP BY 1" + ",1" * 5000, "memory budget"),
    "reused_window": (
        "SELECT rank() OVER w" + ", rank() OVER w" * 1000 + f" FROM ads WINDOW w AS (ORDER BY bid IN ({CONSTANTS}))",
        "memory budget",
    ),
}


@pytest.fixture(scope="module")
def small_cluster():
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT_BYTES)]) as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,bid\nana,2025-03-01,click,3\n")
        cluster.run_checked_command("load", "ads", path)
        yield cluster


@pytest.mark.parametrize("name", ANSWERED_EXPRESSIONS)
def test_large_expression_is_answered(small_cluster, name):
    with connect(small_cluster) as connection:
        assert connection.execute(f"SELECT {ANSWERED_EXPRESSIONS[name]} FROM ads").fetchall() == [(3,)]


@pytest.mark.parametrize("name", REFUSED_STATEMENTS)
def test_statement_is_refused(small_cluster, name):
    sql, message = REFUSED_STATEMENTS[name]
    with connect(small_cluster) as connection:
        with pytest.raises(psycopg.Error, match=message):
            connection.execute(sql)
        assert connection.execute("SELECT bid FROM ads").fetchall() == [(3,)]
    assert read_peak_bytes(small_cluster) < MEMORY_LIMIT_BYTES


def test_long_list_parameter_is_answered(small_cluster):
    values = list(range(30_000))
    with connect(small_cluster) as connection:
        assert connection.execute("SELECT bid FROM ads WHERE bid = ANY(%s)", [values]).fetchall() == [(3,)]
    body = {"sql": "SELECT bid FROM ads WHERE bid = ANY($1)", "parameters": [values]}
    assert small_cluster.request("POST", "/v1/sql", body)[1]["rows"] == [[3]]


def test_prepared_statements_of_caller_are_bounded_until_deallocated(small_cluster):
    def count_prepared_statements(connection):
        sql = b"SELECT 1 /*" + b"x" * 250_000 + b"*/"
        results = [connection.pgconn.prepare(f"statement_{index}".encode(), sql) for index in range(80)]
        assert b"use DEALLOCATE" in results[-1].error_message
        return sum(not result.error_message for result in results)

    with connect(small_cluster) as connection, connect(small_cluster) as other_connection:
        assert count_prepared_statements(connection) > 50
        assert count_prepared_statements(other_connection) == 0
        connection.execute("DEALLOCATE ALL")
        assert count_prepared_statements(other_connection) > 50


@pytest.mark.extended
def test_idle_cursors_yield_memory_and_say_so(small_cluster):
    sql = "SELECT value, repeat('x', 1000) || value FROM generate_series(1, 25000)"

    def run_large_statement():
        with connect(small_cluster) as connection, suppress(psycopg.errors.InsufficientResources):
            return connection.execute(sql).rowcount

    async def read_cursors():
        connection, cursors = await asyncpg.connect(host="127.0.0.1", port=small_cluster.first_port, user="ana"), []
        await connection.execute("BEGIN")
        # Together they have more rows than the node has query memory.
        with suppress(asyncpg.InsufficientResourcesError):
            while len(cursors) < 12:
                cursor = await connection.cursor(sql)
                await cursor.fetch(1)
                cursors.append(cursor)
        wait_until(run_large_statement, 60, "the memory of the idle cursors")
        with pytest.raises(asyncpg.InsufficientResourcesError, match="the rest of the result was dropped"):
            for cursor in cursors:
                await cursor.fetch(1)
        await connection.close()

    asyncio.run(read_cursors())


@pytest.mark.extended
def test_concurrent_large_statements_stay_within_memory_limit(small_cluster):
    def send_statement(index):
        rows = ",".join(f"({number},{number % 7})" for number in range(index, index + 20_000))
        sql = f"SELECT count(*) FROM ads JOIN (VALUES {rows}) t(id, segment) ON id = bid"
        return small_cluster.request("POST", "/v1/sql", {"sql": sql}, timeout=70)[0]

    with ThreadPoolExecutor(40) as executor:
        status_counts = Counter(executor.map(send_statement, range(40)))
    assert set(status_counts) <= {200, 429}, status_counts
    assert send_statement(0) == 200
    assert read_peak_bytes(small_cluster) < MEMORY_LIMIT_BYTES
