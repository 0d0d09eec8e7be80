"""A correlated subquery matches outer values that depend on the order of additions, or is refused."""

from contextlib import suppress

import psycopg
import pytest

from support.postgres_comparison import check_same_rows, servers  # noqa: F401

ATTEMPT_COUNT = 30
OUTER_QUERIES = {
    "window": "SELECT {aggregate}(bid) OVER (PARTITION BY campaign) AS value FROM ads",
    "scalar": "SELECT -budget / (SELECT {aggregate}(bid / 7::float8) FROM ads) AS value FROM campaigns",
    "cast": "SELECT -{aggregate}(bid * 1000 / 7::float8)::numeric AS value FROM ads GROUP BY campaign",
}
CASES = [("window", "stddev"), ("scalar", "stddev"), ("cast", "sum")]


@pytest.mark.slow
@pytest.mark.parametrize(("name", "aggregate"), CASES)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_subquery_matches_each_outer_row(servers, has_trigger, name, aggregate):  # noqa: F811
    """The trigger is an aggregate that adds floats. Every `value` is below every `amount`."""
    outer_query = OUTER_QUERIES[name].format(aggregate=aggregate if has_trigger else "max")
    sql = f"SELECT (SELECT count(*) FROM spend WHERE amount > value) FROM ({outer_query}) outer_rows"
    refusals = [psycopg.Error] if has_trigger else []
    for _ in range(ATTEMPT_COUNT):
        with suppress(*refusals):
            check_same_rows(servers, sql)


@pytest.mark.parametrize(("name", "aggregate"), CASES)
def test_inexact_outer_value_is_refused(servers, name, aggregate):  # noqa: F811
    outer_query = OUTER_QUERIES[name].format(aggregate=aggregate)
    with pytest.raises(psycopg.Error, match="sum of floats"):
        check_same_rows(servers, f"SELECT (SELECT count(*) FROM spend WHERE amount > value) FROM ({outer_query}) t")


@pytest.mark.parametrize("value", ["count(*)", "max(bid::float8)", "sum((bid / 8::float8)::numeric)", "avg(bid)"])
def test_exact_outer_value_beside_statistic_is_matched(servers, value):  # noqa: F811
    sql = f"""SELECT deviation > 0, (SELECT count(*) FROM spend WHERE amount > value)
        FROM (SELECT stddev(bid) AS deviation, {value} AS value FROM ads GROUP BY campaign) outer_rows"""
    check_same_rows(servers, sql)
