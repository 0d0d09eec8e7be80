"""SQL reads every timestamp that a load accepts, and bounds outside the years 1677 to 2262."""

import psycopg
import pytest

from support.sql_oracle import connect

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the time is converted to 64-bit nanoseconds")


def check_row_count(cluster, second_time, sql):
    rows = f"user_id,timestamp,event_type\nana,2026-11-02T09:00:00Z,view\nbob,{second_time},view\n"
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", rows))
    with connect(cluster) as connection:
        try:
            assert len(connection.execute(sql).fetchall()) == 2
        except psycopg.Error as error:
            pytest.fail(f"{sql}: {error}")


@pytest.mark.parametrize("year", [pytest.param("0001", marks=OPEN_BUG), "1970"])
@pytest.mark.parametrize(
    "expression", ["date_trunc('day', timestamp)", "to_char(timestamp, 'YYYY-MM')", "now() - timestamp"]
)
def test_function_accepts_distant_event(cluster, expression, year):
    """The trigger is one event at the zero time of Go and .NET."""
    check_row_count(cluster, f"{year}-01-01T00:00:00Z", f"SELECT {expression}, count(*) FROM ads GROUP BY 1")


@pytest.mark.parametrize("year", ["9999", "2199"])
def test_comparison_accepts_distant_bound(cluster, year):
    """The trigger is the usual constant for an open end."""
    sql = f"SELECT user_id FROM ads WHERE timestamp BETWEEN '2026-01-01' AND '{year}-12-31'"
    check_row_count(cluster, "2026-11-03T00:00:00Z", sql)
