"""An invalid row that `--rejected-rows` skips changes no other row, and hides none."""

import pytest

from support.kafka_broker import count_events

HEADER = "user_id\ttimestamp\tevent_type\tevent_id\tproduct\tcolor\n"


def list_products(cluster):
    count_events(cluster)
    return sorted(
        row["group"][0] for row in cluster.query("ads", {"type": "count", "breakdown": ["product"]})[1]["rows"]
    )


@pytest.mark.parametrize("has_trigger", [True, False])
def test_short_row_that_ends_in_quote_does_not_change_quoting(cluster, has_trigger):
    """Steps: load ClickHouse's TSV with one short row. With the trigger, a field of that row ends in an inch mark."""
    cells = [r"O\'Neill", r"a\\b", r"two\nlines"]
    rows = [f"ana\t2026-11-01\tclick\t{index}\t{cell}\tred\n" for index, cell in enumerate(cells)]
    rows.insert(1, "ben\t2026-11-01\tclick\t9\t" + ('tv 27"' if has_trigger else '27" tv') + "\n")
    path = cluster.write_file("events.tsv", HEADER + "".join(rows))
    result = cluster.run_command("load", "ads", path, "--rejected-rows", cluster.directory / "rejected.ndjson")
    if has_trigger and result.returncode != 0 and "--quoting" in result.stderr:
        return
    assert result.returncode == 0, result.stderr
    if (products := list_products(cluster)) != (expected := ["O'Neill", "a\\b", "two\nlines"]):
        pytest.fail(f"expected {expected}, actual {products}")
