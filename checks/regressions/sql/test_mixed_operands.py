"""Lists of arrays, `real` beside other numbers, and a quoted value of `IN` have the rows of PostgreSQL."""

import pytest

from support.postgres_comparison import check_same_rows

SOURCE = """SELECT *, (bid * 0.1)::real AS ratio, bid * 0.1 AS amount, "timestamp"::date AS day,
    CASE WHEN bid > 5 THEN channel ELSE 'video' END AS source FROM ads"""
# Each condition is followed by an equivalent one without the trigger.
CONDITIONS = {
    "lists_of_arrays": (
        "ARRAY[channel] IN (ARRAY[source], ARRAY['a']) AND ARRAY[channel] IN (ARRAY[channel], ARRAY['b'])",
        "ARRAY[channel] IN (ARRAY[source], ARRAY['a']) AND ARRAY[channel] = ARRAY[channel]",
    ),
    "real_times_integer": ("coalesce(ratio, 0) * 10 = bid", "coalesce(ratio, 0)::float8 * 10 = bid"),
    "real_in_array": ("ratio = ANY (ARRAY[amount, 4.9::real])", "ratio = ANY (ARRAY[amount::real, 4.9::real])"),
    "negative_zero_in_case": (
        "CASE ratio WHEN -ratio THEN true ELSE false END",
        "CASE WHEN ratio = -ratio THEN true ELSE false END",
    ),
    "quoted_value_of_list": (
        """'2025-03-02 08:00' IN (day, "timestamp")""",
        """'2025-03-02 08:00' = day OR '2025-03-02 08:00' = "timestamp" """,
    ),
}


@pytest.mark.parametrize("name", CONDITIONS)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_condition_has_rows_of_postgresql(servers, has_trigger, name):
    check_same_rows(servers, f"SELECT count(*) FROM ({SOURCE}) t WHERE {CONDITIONS[name][0 if has_trigger else 1]}")
