"""Times at and beyond the end of the year 9999 have PostgreSQL's text."""

import pytest

from support.postgres_comparison import check_same_rows


def test_open_end_of_interval_is_sent(servers):
    end = "timestamptz '9999-12-31 00:00:00+00'"
    sql = f"SELECT coalesce(lead(timestamp) OVER (ORDER BY timestamp), {end}) FROM ads WHERE user_id = '4'"
    check_same_rows(servers, sql)


@pytest.mark.parametrize("zone", ["UTC", "Asia/Kolkata", "America/New_York"])
def test_last_second_has_text(servers, zone):
    sql = "SELECT (timestamptz '9999-12-31 23:59:59+00')::text, (timestamp '9999-12-31 23:59:59')::text"
    check_same_rows(servers, sql, options=f"-c timezone={zone}")
