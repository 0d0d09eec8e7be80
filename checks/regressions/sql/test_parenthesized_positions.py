"""Parentheses do not turn a position, or the name of an output, into an expression."""

import pytest

from support.postgres_comparison import check_same_rows

ORDERED_STATEMENTS = [
    "SELECT amount FROM spend ORDER BY (1) DESC",
    "SELECT campaign, amount FROM spend ORDER BY ((1)) DESC, (2) DESC LIMIT 4",
    "SELECT * FROM spend ORDER BY (3) DESC",
    "SELECT amount FROM spend UNION ALL SELECT amount * 2 FROM spend ORDER BY (1) DESC",
    "SELECT amount AS cost FROM spend UNION SELECT 7 ORDER BY (cost) DESC",
    "(SELECT amount FROM spend) ORDER BY (1) DESC",
    "SELECT DISTINCT ON ((1)) campaign, amount FROM spend ORDER BY (1), (2) DESC",
    "SELECT DISTINCT ON ((name)) campaign AS name, amount FROM spend ORDER BY name, amount DESC",
    "SELECT amount, (2) AS two FROM spend ORDER BY (2), (1 + 0), -amount",
    "SELECT string_agg(amount::text, ',' ORDER BY (1), amount DESC) FROM spend",
    "SELECT amount, rank() OVER (ORDER BY (1)) FROM spend ORDER BY 1",
]
STATEMENTS = [
    "SELECT DISTINCT ON ((1)) campaign FROM spend",
    "SELECT campaign, count(*) FROM spend GROUP BY (1)",
    "SELECT amount % 2 AS parity, count(*) FROM spend GROUP BY (parity)",
    "SELECT campaign, amount % 2, count(*) FROM spend GROUP BY (1, 2)",
    "SELECT campaign, day, count(*) FROM spend GROUP BY ((campaign, (2)))",
    "SELECT campaign, day, count(*) FROM spend GROUP BY ROLLUP (((1)), (2))",
    "SELECT campaign, day, count(*) FROM spend GROUP BY GROUPING SETS (((1), (2)), ())",
    "SELECT count(*) FROM spend GROUP BY (1 + 0)",
]


@pytest.mark.parametrize("sql", ORDERED_STATEMENTS + STATEMENTS)
def test_position_in_parentheses(servers, sql):
    check_same_rows(servers, sql, is_ordered=sql in ORDERED_STATEMENTS)
