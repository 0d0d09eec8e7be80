"""`--rejected-rows` loads every valid row of a CSV file, or the load fails."""

import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,event_id,product\n"
ROW_COUNT = 1000
REPLACEMENT_OPTIONS = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]


def format_file(products):
    """`products` has the cells that differ from the default, by row index."""
    rows = [f"user{index},2026-11-01,click,{index},{products.get(index, 'tv')}\n" for index in range(ROW_COUNT)]
    return HEADER + "".join(rows)


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("later_products", [{}, {900: '"tv, large"'}], ids=["no_later_quote", "later_quoted_field"])
def test_row_with_unclosed_quote_rejects_no_other_row(cluster, later_products, has_trigger):
    """Steps: replace a stored day by a file whose second row opens a quote and does not close it.

    Without the trigger, that row is invalid because it has one field too many.
    """
    cluster.run_checked_command("load", "ads", cluster.write_file("stored.csv", format_file({})))
    products = {1: '"12 inch' if has_trigger else "12,inch"} | later_products
    path = cluster.write_file("nightly.csv", format_file(products))
    rejected_path = cluster.directory / "rejected.ndjson"
    result = cluster.run_command("load", "ads", path, "--rejected-rows", rejected_path, *REPLACEMENT_OPTIONS)
    assert result.returncode == 0 or has_trigger, result.stderr
    if (event_count := count_events(cluster)) < ROW_COUNT - 1:
        pytest.fail(f"expected at least {ROW_COUNT - 1} events, found {event_count}; stderr {result.stderr!r}")
