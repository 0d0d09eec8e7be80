"""Reduced generated statements whose rows differ from PostgreSQL's. Each control differs by one construct."""

import pytest

from support.postgres_comparison import check_same_rows

COLLIDING_NAME_STATEMENTS = {
    "exists": """SELECT campaign FROM campaigns c WHERE EXISTS (SELECT {column} FROM ads a JOIN ads b USING (user_id)
        WHERE a.campaign = c.campaign AND b.campaign = 'campaign-0')""",
    "lateral": """SELECT c.campaign, count(*) FROM campaigns c, LATERAL (SELECT {column} FROM spend a JOIN spend b ON a.day = b.day
        WHERE a.campaign = c.campaign AND b.campaign = 'campaign-0') pairs GROUP BY 1""",
}


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("name", COLLIDING_NAME_STATEMENTS)
def test_correlated_column_differs_from_selected_column_of_same_name(servers, name, has_trigger):
    """The trigger is a selected column with the name of the correlated column, from another relation."""
    column = "b.campaign" if has_trigger else "b.campaign AS other_campaign"
    check_same_rows(servers, COLLIDING_NAME_STATEMENTS[name].format(column=column))


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize(
    "template",
    [
        "SELECT count(*) FROM ads a JOIN (SELECT DISTINCT channel FROM ads) b ON {} JOIN crm ON crm.user_id = a.user_id",
        (
            "SELECT count(*) FROM ads a JOIN (SELECT DISTINCT campaign FROM ads) c ON a.campaign = c.campaign "
            "JOIN (SELECT DISTINCT channel FROM ads) b ON {}"
        ),
    ],
    ids=["loses_null_matches", "adds_null_matches"],
)
def test_each_inner_join_keeps_its_null_equality(servers, template, has_trigger):
    """The trigger is one inner join on IS NOT DISTINCT FROM and another on `=`."""
    condition = (
        "a.channel IS NOT DISTINCT FROM b.channel"
        if has_trigger
        else "coalesce(a.channel, '') = coalesce(b.channel, '')"
    )
    check_same_rows(servers, template.format(condition))


@pytest.mark.parametrize("has_trigger", [True, False])
def test_offset_keeps_sort_by_unselected_column(servers, has_trigger):
    """The trigger is OFFSET without LIMIT, after a sort by a column that the outer query does not use."""
    limit = "" if has_trigger else "LIMIT 1000"
    check_same_rows(
        servers, f"SELECT sum(amount) FROM (SELECT amount FROM spend ORDER BY day DESC, amount OFFSET 3 {limit}) older"
    )


@pytest.mark.parametrize("has_trigger", [True, False])
def test_scalar_subquery_applies_having_that_is_true_for_no_rows(servers, has_trigger):
    """The trigger is a HAVING condition that is true for an empty input, above an aggregate that is then null."""
    condition = "count(*) < 20" if has_trigger else "count(*) BETWEEN 1 AND 19"
    sql = f"SELECT user_id, (SELECT max(bid) FROM ads WHERE ads.user_id = crm.user_id HAVING {condition}) FROM crm"
    check_same_rows(servers, sql)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_lateral_aggregate_keeps_constant_without_matches(servers, has_trigger):
    """The trigger is a constant in the select list of the aggregate. The control has it in the outer query."""
    inner_label, outer_label = (", 'events' AS label", "label") if has_trigger else ("", "'events'")
    sql = f"""SELECT user_id, {outer_label}, event_count FROM crm,
        LATERAL (SELECT count(*) AS event_count {inner_label} FROM ads WHERE ads.user_id = crm.user_id) totals"""
    check_same_rows(servers, sql)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_having_of_lateral_aggregate_removes_outer_row(servers, has_trigger):
    """The trigger is HAVING without GROUP BY in an inner LATERAL join."""
    grouping = "" if has_trigger else "GROUP BY ads.user_id"
    sql = f"""SELECT user_id, event_count FROM crm, LATERAL (
        SELECT count(*) AS event_count FROM ads WHERE ads.user_id = crm.user_id {grouping} HAVING count(*) > 20) totals"""
    check_same_rows(servers, sql)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_rollup_of_sorted_input_is_sorted(servers, has_trigger):
    """The trigger is a ROLLUP whose input is already sorted by its key, here for a window."""
    partition = "campaign" if has_trigger else "md5(campaign)"
    sql = f"""SELECT campaign, sum(amount), max(day_count) FROM (
        SELECT *, count(*) OVER (PARTITION BY {partition}) AS day_count FROM spend) days
        GROUP BY ROLLUP (campaign) ORDER BY campaign"""
    check_same_rows(servers, sql, is_ordered=True)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_leading_nulls_of_running_maximum_sort_last(servers, has_trigger):
    """The trigger is ORDER BY a running `max` whose first rows are null."""
    running_maximum = "max(nullif(amount, 100)) OVER (ORDER BY amount)"
    key = running_maximum if has_trigger else f"nullif({running_maximum}, 0)"
    check_same_rows(servers, f"SELECT {key} AS record FROM spend ORDER BY record LIMIT 3", is_ordered=True)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_default_of_lag_keeps_its_decimal_places(servers, has_trigger):
    """The trigger is a default with more decimal places than the value, here a sum of integers."""
    value = "sum(amount)" if has_trigger else "sum(amount) * 1.0"
    check_same_rows(servers, f"SELECT day, lag({value}, 1, 0.5) OVER (ORDER BY day) FROM spend GROUP BY day")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_join_ends_uniqueness_of_group_key(servers, has_trigger):
    """The trigger is GROUP BY above a join that repeats the key of a grouped subquery. The control hides that key."""
    day = "day" if has_trigger else "day + 0"
    sql = f"""SELECT {day}, tier, count(*) FROM (SELECT day FROM spend GROUP BY day) days CROSS JOIN crm
        GROUP BY 1, 2 ORDER BY 1, 2 DESC"""
    check_same_rows(servers, sql, is_ordered=True)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_cast_of_unique_key_is_not_unique(servers, has_trigger):
    """The trigger is GROUP BY a cast of the key of a grouped subquery, and another column of that subquery."""
    day = "timestamp::date" if has_trigger else "date_trunc('day', timestamp)"
    sql = f"""SELECT count(*) FROM (SELECT timestamp, count(*) AS event_count FROM ads GROUP BY 1) instants
        GROUP BY {day}, event_count"""
    check_same_rows(servers, sql)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_join_compares_rounded_decimal_by_value(servers, has_trigger):
    """The trigger is a join key `round(decimal, places)`. The control casts to the same number of places."""
    key = "round(a.revenue, 2)" if has_trigger else "a.revenue::numeric(12, 2)"
    check_same_rows(servers, f"SELECT count(*) FROM ads a JOIN ads b ON {key} = b.revenue")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_order_by_alias_is_not_cast_group_key(servers, has_trigger):
    """The trigger is an alias with the name of a column that GROUP BY casts."""
    alias = "timestamp" if has_trigger else "first_time"
    sql = f"""SELECT timestamp::date AS day, channel, min(timestamp) AS {alias} FROM ads
        GROUP BY 1, 2 ORDER BY {alias}, channel"""
    check_same_rows(servers, sql, is_ordered=True)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_correlated_count_is_zero_below_constant_having(servers, has_trigger):
    """The trigger is a HAVING condition that the optimizer simplifies to true."""
    condition = "count(*) IS NOT NULL" if has_trigger else "count(*) >= 0"
    sql = f"SELECT user_id, (SELECT count(*) FROM ads WHERE ads.user_id = crm.user_id HAVING {condition}) FROM crm"
    check_same_rows(servers, sql)
