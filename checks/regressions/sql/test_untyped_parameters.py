"""A parameter without a declared type has the type of its first use, as in PostgreSQL."""

import pytest

from support.postgres_comparison import check_same_rows

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="each use is read like a quoted constant")
SOURCE = """SELECT count(*) FROM (SELECT "timestamp", "timestamp"::date AS day FROM ads) t"""
TIME_TEXT = "2025-03-02 08:00"


@pytest.mark.parametrize(
    "condition",
    [
        """%(time)s BETWEEN day AND "timestamp" """,
        """(%(time)s) NOT BETWEEN "timestamp" AND day""",
        """%(time)s::timestamptz BETWEEN day AND "timestamp" """,
        pytest.param("""%(time)s >= day AND %(time)s <= "timestamp" """, marks=OPEN_BUG),
    ],
)
def test_text_parameter_has_rows_of_postgresql(servers, condition):
    """psycopg declares no type for a string."""
    check_same_rows(servers, f"{SOURCE} WHERE {condition}", {"time": TIME_TEXT}, options="-c timezone=America/New_York")


def test_json_parameter_keeps_its_time(servers):
    """JSON has no type for times, so a string is like a quoted constant."""
    cluster, _ = servers
    bodies = [
        {"sql": f"{SOURCE} WHERE $1 BETWEEN day AND timestamp", "parameters": [TIME_TEXT]},
        {"sql": f"{SOURCE} WHERE '{TIME_TEXT}'::timestamptz BETWEEN day AND timestamp"},
    ]
    rows, expected_rows = (cluster.request("POST", "/v1/sql", body)[1]["rows"] for body in bodies)
    assert rows == expected_rows
