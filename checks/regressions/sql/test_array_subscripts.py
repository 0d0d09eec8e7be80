"""An item of an ordered `array_agg` is that of PostgreSQL."""

import pytest

from support.postgres_comparison import check_same_rows

STATEMENTS = [
    "SELECT (array_agg(event_id ORDER BY timestamp, event_id))[2] FROM ads",
    "SELECT (array_agg(event_id ORDER BY timestamp DESC, event_id))[1000] FROM ads",
    "SELECT (array_agg(event_id ORDER BY event_id))[2000000000] FROM ads",
    "SELECT (array_agg(event_id ORDER BY event_id))[0] FROM ads",
    "SELECT (array_agg(event_id ORDER BY event_id))[2] FROM ads WHERE event_type = 'absent'",
    "SELECT (array_agg(DISTINCT event_type ORDER BY event_type))[2] FROM ads",
    "SELECT (array_agg(event_id ORDER BY 1 + 1, event_id, event_id DESC))[2] FROM ads",
    """SELECT user_id, (array_agg(event_type ORDER BY timestamp, event_id))[1] AS first,
        (array_agg(event_type ORDER BY timestamp, event_id))[2] AS second,
        (array_agg(timestamp ORDER BY timestamp DESC, event_id))[3] AS third FROM ads GROUP BY 1""",
    """SELECT event_type, (array_agg(campaign ORDER BY campaign DESC, event_id))[5] AS descending,
        (array_agg(campaign ORDER BY campaign NULLS FIRST))[5] AS ascending, count(DISTINCT user_id) FROM ads GROUP BY 1""",
    """SELECT campaign, (array_agg(event_id ORDER BY event_id) FILTER (WHERE event_type = 'click'))[3]
        FROM ads GROUP BY ROLLUP (campaign)""",
    "SELECT (array_agg(amount ORDER BY day - date '2025-01-01' DESC, amount * 1.5::float8))[2] FROM spend",
    "SELECT (array_agg(event_id ORDER BY timestamp - timestamptz '2025-01-01', event_id))[2] FROM ads",
    "SELECT (array_agg(amount) OVER (PARTITION BY campaign ORDER BY day))[2] FROM spend",
    """SELECT day, (SELECT (array_agg(amount ORDER BY amount DESC))[2] FROM spend other WHERE other.day < spend.day)
        FROM spend""",
]


@pytest.mark.parametrize("sql", STATEMENTS)
def test_item_of_ordered_array(servers, sql):
    check_same_rows(servers, sql)


def test_items_of_tied_rows_are_distinct_rows(servers):
    items = ", ".join(f"(array_agg(event_id ORDER BY event_type))[{index}] AS item_{index}" for index in (1, 2, 3))
    sql = f"SELECT item_1 <> item_2 AND item_2 <> item_3 AND item_1 <> item_3 FROM (SELECT {items} FROM ads) items"
    check_same_rows(servers, sql)
