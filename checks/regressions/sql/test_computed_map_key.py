"""A subscript of a map may be computed, as in release 0.5.0."""

import psycopg
import pytest


@pytest.mark.parametrize("key", ["lower('A')", "'a'"])
def test_text_key_finds_its_value(connection, key):
    sql = f"SELECT map(['a'], [1])[{key}]"
    try:
        rows = connection.execute(sql).fetchall()
    except psycopg.Error as error:
        pytest.fail(f"{sql}: {error}")
    assert rows == [(1,)]


def test_negative_key_is_not_clamped(connection):
    assert connection.execute("SELECT map([-1, 0], [7, 8])[0 - 1]").fetchall() == [(7,)]
