"""Two small differences from PostgreSQL that the dialect does not list."""

import pytest

from support.postgres_comparison import check_same_rows


@pytest.mark.parametrize("has_trigger", [True, False])
def test_column_of_using_is_first_in_wildcard(servers, has_trigger):
    """The trigger is a left operand whose alias sorts after the name of the right one. `ORDER BY 1` shows the position."""
    alias = "totals" if has_trigger else "a_totals"
    sql = f"""SELECT * FROM (SELECT campaign, count(*) AS event_count FROM ads GROUP BY 1) {alias}
        JOIN campaigns USING (campaign) ORDER BY 1 LIMIT 3"""
    check_same_rows(servers, sql, is_ordered=True)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_moving_deviation_of_equal_values_is_a_number(servers, has_trigger):
    """The trigger is a frame whose start moves."""
    frame = "1 PRECEDING" if has_trigger else "UNBOUNDED PRECEDING"
    sql = f"""SELECT count(*) FROM (SELECT stddev(bid) OVER (PARTITION BY user_id ORDER BY timestamp, event_id ROWS {frame}) AS deviation
        FROM ads) deviations WHERE deviation::text = 'NaN'"""
    check_same_rows(servers, sql)
