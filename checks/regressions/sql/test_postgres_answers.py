"""SQL gives the answers of a real PostgreSQL server, or an error."""

from pathlib import Path
from typing import Any

import psycopg
import pytest

from support.sql_oracle import assert_same_rows

Connection = psycopg.Connection[Any]


def read_statements(file_name: str) -> list[str]:
    """Return the lines of a file that are no comments."""
    lines = Path(__file__).with_name(file_name).read_text().splitlines()
    return [line for line in lines if line and not line.startswith("--")]


@pytest.mark.parametrize("time_zone", ["UTC", "America/New_York"])
@pytest.mark.parametrize("sql", read_statements("postgres_answers.sql"))
def test_statement_has_the_rows_of_postgresql(
    connection: Connection, postgres: Connection, time_zone: str, sql: str
) -> None:
    for engine in (connection, postgres):
        engine.execute(f"SET timezone = '{time_zone}'")
    assert assert_same_rows(connection, postgres, sql)


@pytest.mark.parametrize("sql", read_statements("postgres_errors.sql"))
def test_statement_fails_or_is_not_supported(connection: Connection, postgres: Connection, sql: str) -> None:
    with pytest.raises(psycopg.Error) as failure:
        connection.execute(sql)
    assert not isinstance(failure.value, psycopg.errors.InternalError_)
    if "not supported" not in str(failure.value):
        with pytest.raises(psycopg.Error):
            postgres.execute(sql)
