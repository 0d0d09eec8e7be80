"""The optimizer does not change the rows of a statement. Each control differs from its trigger by one construct."""

import pytest

from support.postgres_comparison import check_same_rows

USER_TYPES_SQL = "SELECT user_id, array_agg(event_type) AS types FROM ads GROUP BY 1"
CAMPAIGN_CHANNELS_SQL = "SELECT campaign, min(channel) AS channel, count(*) AS event_count FROM ads GROUP BY 1"
CAMPAIGN_TOTALS_SQL = "SELECT campaign, sum(bid) AS total FROM ads WHERE campaign IS NOT NULL GROUP BY 1"


def hide_unique_key(sql):
    """Return a query with the rows of `sql`, of which the optimizer knows no unique key."""
    return f"SELECT * FROM ({sql}) original UNION ALL SELECT * FROM ({sql}) original WHERE random() < 0"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_offset_skips_rows_in_order_of_subquery(servers, has_trigger):
    """The trigger is OFFSET without LIMIT, below another ORDER BY."""
    limit = "" if has_trigger else "LIMIT 1000"
    sql = f"SELECT * FROM ({CAMPAIGN_TOTALS_SQL} ORDER BY total DESC OFFSET 3 {limit}) others ORDER BY campaign"
    check_same_rows(servers, sql, is_ordered=True)


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize(
    ("template", "is_ordered"),
    [
        ("SELECT count(*) FROM (SELECT DISTINCT user_id FROM (SELECT user_id, unnest(types) FROM ({}) u) s) d", False),
        ("SELECT count(*) FROM (SELECT user_id, unnest(types) AS step FROM ({}) u) s GROUP BY user_id, step", False),
        ("SELECT * FROM (SELECT user_id, unnest(types) AS step FROM ({}) u) s ORDER BY user_id, step", True),
    ],
    ids=["distinct", "group_by", "order_by"],
)
def test_unnest_ends_uniqueness_of_group_key(servers, template, is_ordered, has_trigger):
    """The trigger is `unnest` directly above an aggregation."""
    sql = template.format(USER_TYPES_SQL if has_trigger else hide_unique_key(USER_TYPES_SQL))
    check_same_rows(servers, sql, is_ordered=is_ordered)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_rollup_of_dependent_column_has_subtotals(servers, has_trigger):
    """The trigger is a ROLLUP of a column that an aggregation below makes dependent on the other group key."""
    source = CAMPAIGN_CHANNELS_SQL if has_trigger else hide_unique_key(CAMPAIGN_CHANNELS_SQL)
    sql = f"SELECT campaign, channel, sum(event_count) FROM ({source}) c GROUP BY campaign, ROLLUP (channel)"
    check_same_rows(servers, sql)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_total_of_rollup_follows_order_of_aggregate(servers, has_trigger):
    """The trigger is ROLLUP of the column by which the scan is sorted."""
    key = "user_id" if has_trigger else "md5(user_id)"
    first_id = "(array_agg(event_id ORDER BY timestamp, event_id))[1]"
    check_same_rows(servers, f"SELECT {key}, {first_id} FROM ads GROUP BY ROLLUP ({key})")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_condition_without_columns_removes_row_of_aggregate(servers, has_trigger):
    """The trigger is a false condition that has a subquery, and no column of the aggregation."""
    bound = "50" if has_trigger else "50 + 0 * event_count"
    sql = f"SELECT * FROM (SELECT count(*) AS event_count FROM ads) totals WHERE (SELECT count(*) FROM spend) > {bound}"
    check_same_rows(servers, sql)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_distinct_aggregate_keeps_its_order(servers, has_trigger):
    """The trigger is another aggregate with the opposite order."""
    top_campaign = f"(array_agg(campaign ORDER BY campaign {'DESC' if has_trigger else 'ASC'}))[1]"
    sql = f"""SELECT user_id, {top_campaign}, string_agg(DISTINCT campaign, ',' ORDER BY campaign)
        FROM ads WHERE campaign IS NOT NULL GROUP BY 1"""
    check_same_rows(servers, sql)
