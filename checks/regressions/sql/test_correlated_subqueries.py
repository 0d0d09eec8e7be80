"""A correlated subquery is evaluated for each outer row."""

import pytest

from support.postgres_comparison import check_same_rows

DAILY_STATEMENTS = {
    "select_list": """SELECT campaign, day, amount,
        (SELECT count(*) FROM ads WHERE ads.campaign = spend.campaign AND {is_same_day}) FROM spend""",
    "total": """SELECT sum(amount), sum(revenue) FROM (
        SELECT amount, (SELECT sum(revenue) FROM ads WHERE {is_same_day}) AS revenue FROM spend) days""",
    "where": "SELECT count(*) FROM spend WHERE amount < (SELECT count(*) FROM ads WHERE {is_same_day})",
    "lateral": "SELECT day, users FROM spend, LATERAL (SELECT count(DISTINCT user_id) AS users FROM ads WHERE {is_same_day}) d",
    "exists": """SELECT count(*) FROM spend WHERE EXISTS (
        SELECT 1 FROM ads WHERE {is_same_day} GROUP BY channel HAVING count(*) > 50)""",
}


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("name", DAILY_STATEMENTS)
def test_aggregate_is_correlated_by_cast(servers, name, has_trigger):
    """The trigger is the cast in the correlated equality. Without it, the same cast is in a derived table."""
    if has_trigger:
        sql = DAILY_STATEMENTS[name].format(is_same_day="timestamp::date = day")
    else:
        sql = DAILY_STATEMENTS[name].format(is_same_day="event_day = day")
        sql = sql.replace("FROM ads", "FROM (SELECT *, timestamp::date AS event_day FROM ads) ads")
    check_same_rows(servers, sql)


WINDOW_STATEMENTS = {
    "first_event": """SELECT crm.user_id, event_id FROM crm JOIN LATERAL (
        SELECT event_id, row_number() OVER ({partition} ORDER BY timestamp, event_id) AS position
        FROM ads WHERE ads.user_id = crm.user_id) events ON position = 1""",
    "previous_event": """SELECT crm.user_id, event_id, previous_id FROM crm, LATERAL (
        SELECT event_id, lag(event_id) OVER ({partition} ORDER BY timestamp, event_id) AS previous_id
        FROM ads WHERE ads.user_id = crm.user_id) events""",
    "in": """SELECT count(*) FROM crm WHERE 1 IN (
        SELECT row_number() OVER ({partition} ORDER BY timestamp) FROM ads WHERE ads.user_id = crm.user_id)""",
}


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("name", WINDOW_STATEMENTS)
def test_window_has_only_rows_of_outer_row(servers, name, has_trigger):
    """The trigger is a window without the redundant PARTITION BY on the correlated column."""
    check_same_rows(
        servers, WINDOW_STATEMENTS[name].format(partition="" if has_trigger else "PARTITION BY ads.user_id")
    )
