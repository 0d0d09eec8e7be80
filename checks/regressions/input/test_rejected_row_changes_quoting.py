"""An invalid row that `--rejected-rows` skips changes neither the number nor the values of the other rows."""

import pytest

from support.kafka_broker import count_events

COLUMNS = ["user_id", "timestamp", "event_type", "event_id", "product"]
# The delimiter, and the cells that each writer has for EXPECTED_PRODUCTS.
DIALECTS = {"spark": (",", [r'"5\" tv"', r'"a,b\\c"']), "clickhouse": ("\t", ['5" tv', r"a,b\\c"])}
EXPECTED_PRODUCTS = ['5" tv', r"a,b\c"]


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("dialect", DIALECTS)
def test_short_row_does_not_change_quoting_of_other_rows(cluster, dialect, has_trigger):
    """Steps: load a file with backslash escapes, whose last row has too few fields.

    Without the trigger, that row has all fields and an invalid timestamp.
    """
    delimiter, cells = DIALECTS[dialect]
    rows = [["ana", "2026-11-01", "click", str(index), cell] for index, cell in enumerate(cells)]
    invalid_row = ["ben", "2026-11-01"] if has_trigger else ["ben", "never", "click", "9", "tv"]
    path = cluster.write_file(
        "events.csv", "".join(delimiter.join(row) + "\n" for row in [COLUMNS, *rows, invalid_row])
    )
    result = cluster.run_command("load", "ads", path, "--rejected-rows", cluster.directory / "rejected.ndjson")
    if has_trigger and result.returncode != 0 and "--quoting" in result.stderr:
        return
    assert result.returncode == 0, result.stderr
    event_count = count_events(cluster)
    groups = cluster.query("ads", {"type": "count", "breakdown": ["product"]})[1]["rows"]
    if (products := sorted(row["group"][0] for row in groups)) != EXPECTED_PRODUCTS:
        pytest.fail(f"expected the products {EXPECTED_PRODUCTS}, found {products} in {event_count} events")
