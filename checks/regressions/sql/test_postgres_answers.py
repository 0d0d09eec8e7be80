"""SQL gives the answers of a real PostgreSQL server, or an error."""

import math
from datetime import UTC, datetime
from decimal import Decimal
from pathlib import Path
from typing import Any

import psycopg
import pytest

Connection = psycopg.Connection[Any]


def read_statements(file_name: str) -> list[str]:
    """Return the lines of a file that are no comments."""
    lines = Path(__file__).with_name(file_name).read_text().splitlines()
    return [line for line in lines if line and not line.startswith("--")]


def normalize_value(value: object) -> object:
    """A quotient is `float8` here and `numeric` in PostgreSQL, so fractions keep 10 digits."""
    if isinstance(value, list):
        return [normalize_value(item) for item in value]
    if isinstance(value, (float, Decimal)):
        is_whole = math.isfinite(value) and value == int(value) and abs(value) < 1e30
        rounded = float(f"{value:.10g}")
        return int(value) if is_whole else int(rounded) if rounded.is_integer() else rounded
    return value.astimezone(UTC) if isinstance(value, datetime) and value.tzinfo else value


def fetch_rows(connection: Connection, sql: str) -> list[str]:
    rows = [repr(normalize_value(list(row))) for row in connection.execute(sql)]
    return rows if "ORDER BY" in sql.rpartition(")")[2] else sorted(rows)


@pytest.mark.parametrize("sql", read_statements("postgres_answers.sql"))
def test_statement_has_the_rows_of_postgresql(connection: Connection, postgres: Connection, sql: str) -> None:
    for time_zone in ["UTC", "America/New_York"] if "time" in sql or "date" in sql else ["UTC"]:
        for engine in (connection, postgres):
            engine.execute(f"SET timezone = '{time_zone}'")
        rows, expected_rows = fetch_rows(connection, sql), fetch_rows(postgres, sql)
        first_difference = next((pair for pair in zip(rows, expected_rows) if pair[0] != pair[1]), None)
        assert (len(rows), first_difference) == (len(expected_rows), None), time_zone


def test_columns_have_the_names_of_postgresql(connection: Connection, postgres: Connection) -> None:
    sql = "SELECT channel, timestamp::date, count(*), sum(bid), max(bid)::text FROM ads GROUP BY 1, 2 LIMIT 0"
    names, expected_names = ([column.name for column in it.execute(sql).description] for it in (connection, postgres))
    assert names == expected_names


def test_a_range_of_days_is_refused_where_the_clocks_change(connection: Connection) -> None:
    connection.execute("SET timezone = 'America/New_York'")
    with pytest.raises(psycopg.Error, match="use hours"):
        connection.execute(
            "SELECT count(*) OVER (PARTITION BY user_id ORDER BY timestamp RANGE '1 day' PRECEDING) FROM ads"
        )


@pytest.mark.parametrize("sql", read_statements("postgres_errors.sql"))
def test_statement_fails_or_is_not_supported(connection: Connection, postgres: Connection, sql: str) -> None:
    with pytest.raises(psycopg.Error) as failure:
        connection.execute(sql)
    assert not isinstance(failure.value, psycopg.errors.InternalError_)
    if "not supported" not in str(failure.value):
        with pytest.raises(psycopg.Error):
            postgres.execute(sql)
