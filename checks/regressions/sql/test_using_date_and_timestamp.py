"""The merged column of a date and a `timestamptz` in `USING` is a `timestamptz`."""

import pytest

from support.postgres_comparison import check_same_rows

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the merged column has the type of one side")
TOTALS = """(SELECT date_trunc('day', "timestamp") AS day, count(*) AS event_count FROM ads GROUP BY 1) totals"""
OPTIONS = "-c timezone=America/New_York"


@pytest.mark.parametrize(
    "tables",
    [pytest.param(f"spend JOIN {TOTALS}", marks=OPEN_BUG), f"{TOTALS} JOIN spend"],
    ids=["date_first", "timestamp_first"],
)
def test_column_has_type_of_postgresql(servers, tables):
    check_same_rows(servers, f"SELECT day FROM {tables} USING (day)", options=OPTIONS)


def test_column_orders_range_of_days(servers):
    """A `timestamptz` would be refused here, so a fix must keep this answer."""
    sql = (
        f"SELECT sum(amount) OVER (ORDER BY day RANGE interval '1 day' PRECEDING) FROM spend JOIN {TOTALS} USING (day)"
    )
    check_same_rows(servers, sql, options=OPTIONS)
