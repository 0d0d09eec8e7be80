"""A statement that multiplies the size of its values or rows is refused before it has allocated them."""

import json
import re
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pytest

from support.harness import Cluster
from support.sql_oracle import assert_same_rows, connect, write_history

MEMORY_LIMIT_BYTES = 400_000_000
LONG_TEXT = "'" + "x" * 200_000 + "'"
LONG_VALUE = "(SELECT repeat(max(channel), 100000) AS text FROM ads) long_value"


def nest_calls(template: str, expression: str, depth: int) -> str:
    for _ in range(depth):
        expression = template.format(expression)
    return expression


def chain_queries(first_query: str, expression: str, count: int) -> str:
    queries = "".join(f", q{index + 1} AS (SELECT {expression} AS s FROM q{index})" for index in range(count))
    return f"WITH q0 AS ({first_query}){queries} SELECT count(DISTINCT s) FROM q{count}"


GROWING_STATEMENTS = {
    "replace_of_constant": "SELECT length(" + nest_calls("replace({}, 'a', 'aaaaaaaaaaaaaaaa')", "'a'", 12) + ")",
    "replace_of_column": "SELECT max("
    + nest_calls("replace({}, 'a', 'aaaaaaaaaaaaaaaa')", "campaign", 9)
    + ") FROM ads",
    "one_replace": f"SELECT length(replace(repeat('x', 100000), 'x', {LONG_TEXT}))",
    "regexp_replace": "SELECT max("
    + nest_calls("regexp_replace({}, '', 'aaaaaaaaaaaaaaa', 'g')", "campaign", 9)
    + ") FROM ads",
    "encode": "SELECT length(" + nest_calls("encode({}::bytea, 'hex')", "repeat('a', 10000000)", 9) + ")",
    "concatenation_of_constant": chain_queries("SELECT repeat('a', 10000000) AS s", "s || s", 11),
    "concatenation_of_column": chain_queries("SELECT repeat(campaign, 50) AS s FROM ads", "s || s", 11),
    "concat": f"SELECT max(concat({'s, ' * 2000} s)) FROM (SELECT DISTINCT repeat(event_id, 100) AS s FROM ads) texts",
    "concat_ws": f"SELECT max(concat_ws({LONG_TEXT}, {'campaign, ' * 100} campaign)) FROM ads",
    "array_concatenation": chain_queries(
        "SELECT string_to_array(repeat(campaign, 100), '-') AS s FROM ads", "s || s", 11
    ),
    "array_to_string": f"SELECT array_to_string(array_agg(bid), {LONG_TEXT}) FROM ads",
    "repeat": "SELECT max(repeat(campaign, 1000000)) FROM ads",
    "padding": "SELECT max(rpad(campaign, abs(bid) * 100000)) FROM ads",
    "constant_in_each_row": f"SELECT max(CASE WHEN bid > 0 THEN {LONG_TEXT} ELSE channel END) FROM ads",
    "separator": f"SELECT length(string_agg(campaign, {LONG_TEXT})) FROM ads",
    "joined_value": f"SELECT count(DISTINCT text || event_id) FROM ads, {LONG_VALUE}",
    "subquery_value": f"SELECT coalesce(campaign, (SELECT text FROM {LONG_VALUE})) FROM ads",
    "unnest": f"SELECT part, text FROM (SELECT unnest(string_to_array(text, 'i')) AS part, text FROM {LONG_VALUE}) parts",
    "window_aggregate": "SELECT max(array_length(ids, 1)) FROM (SELECT array_agg(event_id) OVER () AS ids FROM ads) lists",
    "running_aggregate": "SELECT max(ids) FROM (SELECT string_agg(repeat(event_id, 20), ',') OVER (ORDER BY event_id) AS ids FROM ads) lists",
    "window_value": """SELECT max(s) FROM (SELECT first_value(CASE WHEN event_id = 'e0' THEN repeat(event_id, 200000) END)
        OVER (ORDER BY event_id) AS s FROM ads) texts""",
    "window_buffer": "SELECT max(n + value) FROM (SELECT value, count(*) OVER () AS n FROM generate_series(1, 2000000000)) counts",
}


@pytest.fixture(scope="module")
def small_cluster() -> Iterator[Cluster]:
    with Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT_BYTES)]) as cluster:
        cluster.oracle = write_history(cluster)
        yield cluster


def read_peak_bytes(cluster: Cluster) -> int:
    """Return the peak of the node's resident memory, without the mapped executable."""
    status = Path(f"/proc/{cluster.pids[0]}/status").read_text()
    sizes = {name: 1024 * int(size) for name, size in re.findall(r"(\w+):\s+(\d+) kB", status)}
    return sizes["VmHWM"] - sizes["RssFile"]


@pytest.mark.parametrize("name", GROWING_STATEMENTS)
def test_a_growing_statement_is_refused_within_the_memory_limit(small_cluster: Cluster, name: str) -> None:
    Path(f"/proc/{small_cluster.pids[0]}/clear_refs").write_text("5")
    with connect(small_cluster) as connection:
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="memory budget"):
            connection.execute(GROWING_STATEMENTS[name])
        assert read_peak_bytes(small_cluster) < MEMORY_LIMIT_BYTES
        assert assert_same_rows(connection, small_cluster.oracle, "SELECT count(*) FROM ads")


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT max(replace(repeat(campaign, 10), 'absent', repeat('x', 5000))), max(lpad(channel, bid::int + 11, '.')) FROM ads",
        f"SELECT count(*) FROM ads WHERE campaign <> {LONG_TEXT}",
        "SELECT length(repeat('ab', 1000000) || 'c')",
        """SELECT sum(length(path)) FROM (SELECT string_agg(channel, '>')
            OVER (PARTITION BY user_id ORDER BY timestamp, event_id) AS path FROM ads) paths""",
    ],
    ids=["loose_bound", "compared_constant", "long_constant", "running_path"],
)
def test_long_values_within_the_budget_are_answered(small_cluster: Cluster, sql: str) -> None:
    with connect(small_cluster) as connection:
        assert assert_same_rows(connection, small_cluster.oracle, sql)


def test_the_argument_of_a_table_function_cannot_grow(small_cluster: Cluster) -> None:
    with connect(small_cluster) as connection, pytest.raises(psycopg.Error, match="cannot call length"):
        connection.execute("SELECT * FROM generate_series(1, length(repeat('x', 2000000000)))")


@pytest.mark.parametrize(
    "model",
    [
        "last_touch",
        pytest.param(
            "time_decay",
            marks=pytest.mark.xfail(
                raises=psycopg.errors.ProgramLimitExceeded, reason="its weights need a window over all pairs of a user"
            ),
        ),
    ],
)
def test_last_touches_of_active_user_fit_memory_budget(model: str) -> None:
    """One user has 4,000 clicks, and then 4,000 purchases. `last_touch` credits one click for each."""
    count = 4000
    rows = (f"bot,{1_790_000_000 + index},{'click' if index < count else 'purchase'}\n" for index in range(2 * count))
    query = json.dumps(
        {"type": "attribution", "conversion": {"event": "purchase"}, "touches": [{"event": "click"}], "models": [model]}
    )
    with (
        Cluster(1, node_options=["--memory-limit", str(MEMORY_LIMIT_BYTES)]) as cluster,
        connect(cluster) as connection,
    ):
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + "".join(rows))
        cluster.run_checked_command("load", "ads", path)
        connection.execute("SET statement_timeout = '600s'")
        cursor = connection.execute(f"SELECT count(*) FROM attributed_touches('ads', '{query}') WHERE credit > 0")
        assert cursor.fetchall() == [(count if model == "last_touch" else count * count,)]
