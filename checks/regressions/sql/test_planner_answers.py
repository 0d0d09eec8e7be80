"""Subqueries, arrays, rounding and the order of columns follow PostgreSQL."""

import pytest

from support.postgres_comparison import check_same_rows

EMPTY_SUBQUERY_STATEMENTS = [
    "SELECT count(*) FROM ads WHERE bid > coalesce((SELECT count(*) FROM ads WHERE {condition} GROUP BY channel), 0)",
    "SELECT (SELECT user_id FROM ads WHERE {condition} LIMIT 1) IS NULL",
    "SELECT count(*) FROM campaigns WHERE (SELECT user_id FROM ads WHERE {condition} LIMIT 1) NOT IN (SELECT user_id FROM ads)",
]


@pytest.mark.parametrize("statement", EMPTY_SUBQUERY_STATEMENTS)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_scalar_subquery_without_rows_is_null(servers, has_trigger, statement):
    """The trigger is a subquery without rows, whose column is not nullable."""
    check_same_rows(servers, statement.format(condition="event_id = 'absent'" if has_trigger else "event_id = 'e15'"))


@pytest.mark.parametrize("comparison", ["bid > ANY", "bid < ALL", "revenue > ALL"])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_array_constant_has_type_of_compared_value(servers, has_trigger, comparison):
    """The trigger is an array constant without a cast."""
    array = "'{9,10}'" if has_trigger else "'{9,10}'::int[]"
    check_same_rows(servers, f"SELECT count(*) FROM ads WHERE {comparison}({array})")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_text_of_rounded_decimal_has_requested_places(servers, has_trigger):
    """The trigger is an argument with more places than the result."""
    factor = "0.125" if has_trigger else "0.5"
    check_same_rows(servers, f"SELECT round(bid * {factor}, 1)::text || '%' FROM ads WHERE user_id = '4'")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_natural_join_has_keys_in_order_of_left_operand(servers, has_trigger):
    """The trigger is a left operand whose common columns have another order than in `spend`."""
    keys = "timestamp::date AS day, campaign" if has_trigger else "campaign, timestamp::date AS day"
    check_same_rows(servers, f"SELECT * FROM (SELECT {keys}, count(*) FROM ads GROUP BY 1, 2) days NATURAL JOIN spend")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_parenthesized_sort_key_is_output(servers, has_trigger):
    """The trigger is the parentheses."""
    key = "(budget)" if has_trigger else "budget"
    check_same_rows(servers, f"SELECT -budget AS budget FROM campaigns ORDER BY {key} LIMIT 2")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_array_cast_follows_zone(servers, has_trigger):
    """The trigger is a cast of the array in place of its item."""
    array = "ARRAY[timestamp]::timestamp[]" if has_trigger else "ARRAY[timestamp::timestamp]"
    sql = f"SELECT unnest({array}) FROM ads WHERE user_id = '4'"
    check_same_rows(servers, sql, options="-c timezone=America/New_York")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_unnest_calls_differ_by_cast(servers, has_trigger):
    """The trigger is a cast of the constant in place of the column."""
    quotient = "bid / 2::float8" if has_trigger else "bid::float8 / 2"
    sql = f"SELECT unnest(ARRAY[bid / 2]) AS whole, unnest(ARRAY[{quotient}]) AS exact FROM ads WHERE user_id = '4'"
    check_same_rows(servers, sql)


@pytest.mark.parametrize("array", ["ARRAY[1.5, 2.5]", "ARRAY[budget / 7.0, NULL]"])
def test_array_cast_rounds_its_items(servers, array):
    check_same_rows(servers, f"SELECT unnest({array}::int[]) FROM campaigns")


def test_inexact_cast_of_computed_array_is_refused(servers):
    status, reply = servers[0].request("POST", "/v1/sql", {"sql": "SELECT array_agg(bid / 7.0)::int[] FROM ads"})
    assert status == 400, reply
    assert "cast its items" in str(reply)
