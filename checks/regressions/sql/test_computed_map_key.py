"""A subscript of a map may be computed, as in release 0.5.0."""

import psycopg
import pytest

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a computed subscript is cast to an integer")


@pytest.mark.parametrize("key", [pytest.param("lower('A')", marks=OPEN_BUG), "'a'"])
def test_text_key_finds_its_value(connection, key):
    sql = f"SELECT map(['a'], [1])[{key}]"
    try:
        rows = connection.execute(sql).fetchall()
    except psycopg.Error as error:
        pytest.fail(f"{sql}: {error}")
    assert rows == [(1,)]
