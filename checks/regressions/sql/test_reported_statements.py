"""Statements of the kinds that users of other DataFusion-based systems have reported. The rows are PostgreSQL 15's."""

import pytest

from support.sql_oracle import connect

CAMPAIGNS_CSV = """user_id,timestamp,event_type,campaign,revenue
ana,2026-10-20T09:00:00Z,click,spring,
ana,2026-10-20T10:00:00Z,click,spring,
ana,2026-10-20T11:00:00Z,click,summer,
ana,2026-10-20T12:00:00Z,purchase,,80.5
ben,2026-10-20T13:00:00Z,click,spring,
ben,2026-10-21T09:00:00Z,purchase,,5
cho,2026-10-21T10:00:00Z,click,summer,
"""
QUANTITIES_CSV = """user_id,timestamp,event_type,quantity
ana,2026-10-20T09:00:00Z,purchase,1
ana,2026-10-21T09:00:00Z,purchase,2
ana,2026-10-22T09:00:00Z,purchase,3
ana,2026-10-23T09:00:00Z,purchase,4
ana,2026-10-24T09:00:00Z,purchase,5
"""
REFUNDS_CSV = """user_id,timestamp,event_type,revenue
ana,2026-10-20T09:00:00Z,purchase,19.99
ana,2026-10-21T09:00:00Z,purchase,-19.99
ana,2026-10-22T09:00:00Z,purchase,80.5
"""
PLACEMENTS_CSV = r"""user_id,timestamp,event_type,placement
ana,2026-10-20T09:00:00Z,click,news\sport
ana,2026-10-21T09:00:00Z,click,newssport
"""
# The events, and pairs of a statement and its rows. The later statements are controls.
CASES = {
    "correlated_filter_moves_above_outer_join": (
        CAMPAIGNS_CSV,
        [
            (
                (
                    "SELECT user_id FROM (SELECT DISTINCT user_id FROM ads) users WHERE EXISTS (SELECT 1 FROM "
                    "(VALUES ('spring'), ('summer')) campaigns(name) LEFT JOIN (SELECT * FROM ads WHERE ads.user_id "
                    "= users.user_id) events ON campaign = name WHERE events.user_id IS NULL) ORDER BY 1"
                ),
                [("ben",), ("cho",)],
            ),
            (
                (
                    "SELECT DISTINCT user_id FROM (SELECT DISTINCT user_id FROM ads) users, (VALUES ('spring'), "
                    "('summer')) campaigns(name) WHERE NOT EXISTS (SELECT 1 FROM ads WHERE ads.user_id = "
                    "users.user_id AND campaign = name) ORDER BY 1"
                ),
                [("ben",), ("cho",)],
            ),
        ],
    ),
    "correlated_rollup_loses_total_row": (
        CAMPAIGNS_CSV,
        [
            (
                (
                    "SELECT count(*) FROM (SELECT DISTINCT user_id FROM ads) users WHERE EXISTS (SELECT 1 FROM ads "
                    "WHERE ads.user_id = users.user_id AND event_type = 'purchase' GROUP BY ROLLUP(campaign))"
                ),
                [(3,)],
            ),
            (
                (
                    "SELECT count(*) FROM (SELECT DISTINCT user_id FROM ads) users WHERE EXISTS (SELECT 1 FROM ads "
                    "WHERE ads.user_id = users.user_id AND event_type = 'purchase' GROUP BY campaign)"
                ),
                [(2,)],
            ),
        ],
    ),
    "in_list_ignores_null_of_not_in": (
        CAMPAIGNS_CSV,
        [
            (
                (
                    "SELECT count(*) FROM ads WHERE event_type IN ('click', 'purchase') AND event_type NOT IN "
                    "('click', NULL)"
                ),
                [(0,)],
            ),
            (("SELECT count(*) FROM ads WHERE event_type NOT IN ('click', NULL)"), [(0,)]),
        ],
    ),
    "limit_truncates_nested_window": (
        QUANTITIES_CSV,
        [
            (
                (
                    "SELECT (sum(moving_sum) OVER (ORDER BY timestamp ROWS BETWEEN 1 PRECEDING AND 1 "
                    "FOLLOWING))::bigint FROM (SELECT timestamp, sum(quantity) OVER (ORDER BY timestamp ROWS BETWEEN"
                    " 1 PRECEDING AND 1 FOLLOWING) AS moving_sum FROM ads) sums ORDER BY timestamp LIMIT 2"
                ),
                [(9,), (18,)],
            ),
            (
                (
                    "SELECT (sum(moving_sum) OVER (ORDER BY timestamp ROWS BETWEEN 1 PRECEDING AND 1 "
                    "FOLLOWING))::bigint FROM (SELECT timestamp, sum(quantity) OVER (ORDER BY timestamp ROWS BETWEEN"
                    " 1 PRECEDING AND 1 FOLLOWING) AS moving_sum FROM ads) sums ORDER BY timestamp"
                ),
                [(9,), (18,), (27,), (30,), (21,)],
            ),
        ],
    ),
    "negative_zero_is_distinct": (
        REFUNDS_CSV,
        [
            (("SELECT count(DISTINCT round(revenue / 100)), count(DISTINCT user_id) FROM ads"), [(2, 1)]),
            (("SELECT count(*) FROM ads WHERE round(revenue / 100) IN (0, 5, 6, 7)"), [(2,)]),
            (
                ("SELECT count(*) OVER (PARTITION BY round(revenue / 100)) FROM ads ORDER BY timestamp"),
                [(2,), (2,), (1,)],
            ),
            (("SELECT count(DISTINCT round(abs(revenue) / 100)), count(DISTINCT user_id) FROM ads"), [(2, 1)]),
            (("SELECT count(*) FROM ads WHERE round(abs(revenue) / 100) IN (0, 5, 6, 7)"), [(2,)]),
            (
                ("SELECT count(*) OVER (PARTITION BY round(abs(revenue) / 100)) FROM ads ORDER BY timestamp"),
                [(2,), (2,), (1,)],
            ),
        ],
    ),
    "regex_backslash_matches_other_rows": (
        PLACEMENTS_CSV,
        [
            (("SELECT placement FROM ads WHERE placement ~ 'news\\\\sport'"), [("news\\sport",)]),
            (("SELECT placement FROM ads WHERE placement ~ 'news\\\\sport+'"), [("news\\sport",)]),
        ],
    ),
    "reversed_comparison_changes_filter": (
        CAMPAIGNS_CSV,
        [
            (
                (
                    "SELECT count(*) FROM (SELECT * FROM ads WHERE event_type = 'click') clicks WHERE 'click' = "
                    "event_type"
                ),
                [(5,)],
            ),
            (
                (
                    "SELECT count(*) FROM ads a JOIN ads b ON a.user_id = b.user_id AND a.campaign = b.campaign "
                    "WHERE a.campaign = 'spring' AND 'spring' = b.campaign"
                ),
                [(5,)],
            ),
            (("SELECT count(*) FROM ads WHERE revenue >= 5 AND 5 < revenue"), [(1,)]),
            (
                (
                    "SELECT count(*) FROM (SELECT * FROM ads WHERE event_type = 'click') clicks WHERE event_type = "
                    "'click'"
                ),
                [(5,)],
            ),
            (
                (
                    "SELECT count(*) FROM ads a JOIN ads b ON a.user_id = b.user_id AND a.campaign = b.campaign "
                    "WHERE a.campaign = 'spring' AND b.campaign = 'spring'"
                ),
                [(5,)],
            ),
            (("SELECT count(*) FROM ads WHERE revenue >= 5 AND revenue > 5"), [(1,)]),
        ],
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_statement_has_expected_rows(cluster, name):
    events_csv, statements = CASES[name]
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", events_csv))
    with connect(cluster) as connection:
        for sql, expected_rows in statements:
            assert connection.execute(sql).fetchall() == expected_rows, sql
