"""Arrays are equal if their items are."""

import pytest

from support.postgres_comparison import check_same_rows

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="the items are compared by their bits")


@OPEN_BUG
@pytest.mark.parametrize(
    "items", [("bid * 0::float8", "-(bid * 0::float8)"), ("interval '1 day'", "interval '24 hours'")]
)
def test_arrays_of_equal_items_are_equal(servers, items):
    check_same_rows(servers, f"SELECT count(*) FROM ads WHERE ARRAY[{items[0]}] = ARRAY[{items[1]}]")
