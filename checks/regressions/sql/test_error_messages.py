"""An error names its cause or a rewrite, and no internals of the planner."""

import psycopg
import pytest


@pytest.mark.parametrize(
    ("sql", "expected_text"),
    [
        ("SELECT sum(channel) FROM ads", "the function sum"),
        ("SELECT width_bucket(bid, 0, 100, 5) FROM ads", "use floor"),
        ("SELECT percentile_cont(ARRAY[0.5]) WITHIN GROUP (ORDER BY bid) FROM ads", "call it for each one"),
        ("SELECT *, bid + 1 AS bid FROM ads", "another alias"),
        ("SELECT is_mobile BETWEEN bid AND 5 FROM ads", "BETWEEN"),
    ],
)
def test_error_names_cause(connection, sql, expected_text):
    with pytest.raises(psycopg.Error, match=expected_text) as failure:
        connection.execute(sql)
    assert "Internal error" not in str(failure.value)
    assert "bug report" not in str(failure.value)
