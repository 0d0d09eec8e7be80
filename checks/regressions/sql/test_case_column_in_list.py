"""An item of `IN` has the value of each row, also if a subquery computes it with `CASE`."""

import pytest

from support.postgres_comparison import check_same_rows

SOURCE = "CASE WHEN channel IS NULL THEN 'direct' ELSE channel END"


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT count(*) FROM sources WHERE channel IN ({item}, 'a', 'b', 'c')",
        "SELECT count(*) FROM sources WHERE channel NOT IN ({item}, 'a', 'b', 'c')",
        "SELECT count(*) FROM sources WHERE channel = ANY (ARRAY[{item}, 'a', 'b', 'c'])",
        "SELECT 'video' IN ({item}, 'a') FROM sources",
    ],
)
@pytest.mark.parametrize("has_trigger", [True, False])
def test_item_has_value_of_each_row(servers, has_trigger, statement):
    """The trigger is a column of a subquery as the item, instead of its definition."""
    statement = statement.format(item="source" if has_trigger else SOURCE)
    check_same_rows(servers, f"WITH sources AS (SELECT channel, {SOURCE} AS source FROM ads) {statement}")
