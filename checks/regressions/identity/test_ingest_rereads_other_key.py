"""A file that is read again with other values of the key is refused, by `ingest` as by `load`."""

import pytest

from support.kafka_broker import count_events

ROW_COUNT = 100


@pytest.mark.parametrize("command", ["ingest", "load"])
@pytest.mark.parametrize("change", ["column", "spelling"])
def test_file_with_other_key_values_adds_nothing(cluster, command, change):
    """Steps: write a small file in which every row has the key, and again with an option that gives the key other values."""
    cluster.run_checked_command("dataset", "put", "ads", "auction_id=string", "--key", "auction_id")
    rows = "".join(f"user{index},2026-11-01T10:00:00Z,click,{1000 + index}.0,r{index}\n" for index in range(ROW_COUNT))
    path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,auction,request\n" + rows)
    first_options = ["--rename=auction=auction_id", "--rename=request="]
    options = {
        "column": ["--rename=auction=", "--rename=request=auction_id"],
        "spelling": [*first_options, "--float-labels", "verbatim"],
    }[change]
    cluster.run_checked_command(command, "ads", path, *first_options)
    result = cluster.run_command(command, "ads", path, *options)
    if (event_count := count_events(cluster)) != ROW_COUNT:
        pytest.fail(f"expected {ROW_COUNT} events, actual {event_count}")
    assert "may count twice" in result.stderr, result.stderr
