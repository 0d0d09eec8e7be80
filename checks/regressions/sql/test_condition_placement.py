"""A condition reaches the scans that it can restrict, and is evaluated only where and as often as SQL allows."""

import psycopg
import pytest

from support.postgres_comparison import check_same_rows, servers  # noqa: F401
from support.sql_oracle import connect

LATER_EVENTS = "FROM ads later WHERE later.user_id = ads.user_id"


def check_filtered_scans(cluster, sql, expected_count):
    with connect(cluster) as connection:
        plan = "\n".join(row[0] for row in connection.execute(f"EXPLAIN {sql}"))
    scans = [line.strip() for line in plan.splitlines() if "TableScan: ads" in line]
    assert len(scans) == expected_count
    if not all("filters=" in scan for scan in scans):
        pytest.fail(f"expected a filter in each scan, actual {scans}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_user_filter_reaches_both_scans(servers, has_trigger):  # noqa: F811
    """The trigger is EXISTS in place of a join."""
    condition = "later.user_id = ads.user_id AND later.timestamp > ads.timestamp"
    clause = (
        f"WHERE EXISTS (SELECT 1 FROM ads later WHERE {condition})" if has_trigger else f"JOIN ads later ON {condition}"
    )
    sql = f"SELECT count(*) FROM ads {clause} {'AND' if has_trigger else 'WHERE'} ads.user_id = '4'"
    check_filtered_scans(servers[0], sql, 2)


@pytest.mark.parametrize(
    "template",
    [
        "SELECT event_id FROM ads WHERE user_id = '4' AND timestamp = (SELECT max(timestamp) {rows})",
        "SELECT event_id FROM ads WHERE user_id IN ('4', '5') AND NOT EXISTS (SELECT {rows} AND later.bid > ads.bid)",
        "SELECT event_id, (SELECT count(*) {rows}) FROM ads WHERE user_id = '4'",
    ],
)
def test_user_filter_reaches_scan_of_subquery(servers, template):  # noqa: F811
    sql = template.format(rows=LATER_EVENTS)
    check_same_rows(servers, sql)
    check_filtered_scans(servers[0], sql, 2)


@pytest.mark.parametrize("kind", ["LEFT", "FULL"])
@pytest.mark.parametrize("condition", ["event_type = 'click'", "timestamp >= '2025-04-09'", "user_id = '4'"])
def test_filter_on_nullable_operand_reaches_scan(servers, condition, kind):  # noqa: F811
    sql = f"""SELECT advertiser, count(*) FROM campaigns {kind} JOIN ads ON ads.campaign = campaigns.campaign
        WHERE {condition} GROUP BY 1"""
    check_same_rows(servers, sql)
    check_filtered_scans(servers[0], sql, 1)


@pytest.mark.parametrize(
    "condition",
    [
        "amount IS NULL",
        "amount > 110 OR budget > 0",
        "amount <> ALL('{}'::int[])",
        "(amount > 110) IS NOT TRUE",
        "NOT (amount > 110 AND budget < 0)",
        "coalesce(amount, 0) < 105",
        "cardinality(ARRAY[1] || amount::int) = 2",
    ],
)
def test_filter_that_accepts_nulls_keeps_outer_join(servers, condition):  # noqa: F811
    sql = (
        f"SELECT budget, amount FROM campaigns LEFT JOIN spend ON spend.campaign = campaigns.campaign WHERE {condition}"
    )
    check_same_rows(servers, sql)


@pytest.mark.parametrize(
    "sql",
    [
        "SELECT count(*) FROM (SELECT 100 / bid AS ratio FROM ads WHERE bid <> 0) ratios WHERE ratio > 3",
        "SELECT * FROM (SELECT 9 / (amount - 100) AS ratio FROM spend WHERE amount <> 100) ratios WHERE ratio > 3",
        """SELECT amount FROM spend WHERE day > '2025-03-01'
            AND (SELECT 9 / (min(amount) - 100) FROM spend other WHERE other.amount = spend.amount) > 1""",
    ],
)
def test_condition_does_not_divide_excluded_rows(servers, sql):  # noqa: F811
    check_same_rows(servers, sql)


@pytest.mark.parametrize("template", [") chosen ON {} < 0.5", " WHERE {} < 0.5) chosen ON true"])
@pytest.mark.parametrize("has_trigger", [True, False])
def test_lateral_row_is_matched_as_a_whole(servers, has_trigger, template):  # noqa: F811
    """The trigger is a volatile condition."""
    sql = f"""SELECT bool_and((id IS NULL) = (kind IS NULL)) FROM ads
        LEFT JOIN LATERAL (SELECT user_id AS id, event_type AS kind{template.format("random()" if has_trigger else "bid")}"""
    check_same_rows(servers, sql)


def test_with_query_does_not_read_inner_table_with_same_alias(servers):  # noqa: F811
    template = """SELECT (WITH days AS (SELECT count(*) AS day_count FROM spend WHERE spend.campaign = plan.campaign)
        SELECT max((SELECT day_count FROM days)) FROM spend {alias}) FROM campaigns plan"""
    with pytest.raises(psycopg.Error, match="use different aliases"):
        check_same_rows(servers, template.format(alias="plan"))
    check_same_rows(servers, template.format(alias="costs"))
