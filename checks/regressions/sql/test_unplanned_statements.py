"""Valid statements that DataFusion's parser or planner rejects, with a message that names no rewrite."""

import psycopg
import pytest

STATEMENTS = {
    "column_beside_wildcard": "SELECT *, budget FROM campaigns",
    "alias_beside_column": "SELECT campaign, advertiser AS campaign FROM campaigns",
    "row_in_subquery": "SELECT budget FROM campaigns WHERE (advertiser, budget) IN (SELECT advertiser, max(budget) FROM campaigns GROUP BY 1)",
    "parenthesized_union_in_any": "SELECT budget FROM campaigns WHERE budget > ANY ((SELECT 105) UNION (SELECT 110))",
    "distinct_on_in_other_order": "SELECT DISTINCT ON (campaign, advertiser) budget FROM campaigns ORDER BY advertiser, campaign",
}


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="DataFusion cannot parse or plan these statements")
@pytest.mark.parametrize("name", STATEMENTS)
def test_valid_statement_is_answered(connection, postgres, name):
    sql = STATEMENTS[name]
    expected_rows = postgres.execute(sql).fetchall()
    try:
        actual_rows = connection.execute(sql).fetchall()
    except psycopg.Error as error:
        pytest.fail(f"{sql}: {error}")
    assert sorted(actual_rows) == sorted(expected_rows)
