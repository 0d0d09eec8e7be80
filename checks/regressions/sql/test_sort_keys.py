"""ORDER BY keeps a key that is constant in only a part of the rows."""

import pytest

from support.postgres_comparison import check_same_rows

TOTALS_SQL = "WITH totals AS (SELECT campaign, count(*) AS event_count FROM ads WHERE campaign IS NOT NULL GROUP BY 1)"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_union_with_total_row_is_sorted_by_its_label(servers, has_trigger):
    """The trigger is LIMIT. The total row is first by `position`, and last by the other keys."""
    sql = f"""{TOTALS_SQL} SELECT 1 AS position, campaign, event_count FROM totals
        UNION ALL SELECT 0, 'Total', sum(event_count) FROM totals
        ORDER BY position, event_count, campaign {"LIMIT 5" if has_trigger else ""}"""
    check_same_rows(servers, sql, is_ordered=True)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_left_join_is_sorted_by_constant_of_right_side(servers, has_trigger):
    """The trigger is a right side of one row. The control has a second row that matches nothing."""
    extra_row = "" if has_trigger else "UNION ALL SELECT 1000000, 'huge'"
    sql = f"""{TOTALS_SQL} SELECT campaign, label FROM totals
        LEFT JOIN (SELECT 1400 AS bound, 'large' AS label {extra_row}) bounds ON event_count > bound
        ORDER BY label, campaign LIMIT 5"""
    check_same_rows(servers, sql, is_ordered=True)
