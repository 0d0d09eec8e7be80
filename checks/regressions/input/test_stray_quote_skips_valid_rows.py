"""`--rejected-rows` loads every valid row of a CSV file, or the load fails."""

import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,event_id,product,size\n"
ROW_COUNT = 1000
REPLACEMENT_OPTIONS = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
# The last cells of the invalid row, and the options.
CASES = {"short_row": ("12 inch", []), "declared_quoting": ("12 inch,small,x", ["--quoting", "standard"])}


def format_file(cells):
    """`cells` has the last cells that differ from the default, by row index."""
    rows = [f"user{index},2026-11-01,click,{index},{cells.get(index, 'tv,large')}\n" for index in range(ROW_COUNT)]
    return HEADER + "".join(rows)


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("case", CASES)
def test_row_with_unclosed_quote_rejects_no_other_row(cluster, case, has_trigger):
    """Steps: replace a stored day by a file whose row 1 is invalid, and whose row 900 ends in an inch mark. With the
    trigger, row 1 opens a quote.
    """
    cells, options = CASES[case]
    cluster.run_checked_command("load", "ads", cluster.write_file("stored.csv", format_file({})))
    path = cluster.write_file("nightly.csv", format_file({1: '"' * has_trigger + cells, 900: 'tv,27"'}))
    options = [*options, "--rejected-rows", cluster.directory / "rejected.ndjson", *REPLACEMENT_OPTIONS]
    result = cluster.run_command("load", "ads", path, *options)
    assert result.returncode == 0 or has_trigger, result.stderr
    if (event_count := count_events(cluster)) < ROW_COUNT - 1:
        pytest.fail(f"expected at least {ROW_COUNT - 1} events, found {event_count}; stderr {result.stderr!r}")
