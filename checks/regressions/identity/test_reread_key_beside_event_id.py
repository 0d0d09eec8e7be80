"""A file with ids does not count twice under other values of the key."""

import pytest

from support.kafka_broker import count_events

ROW_COUNT = 100
OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="A row with an event_id has no generated id, and a digest omits the key"
)


@pytest.mark.parametrize("command", ["ingest", "load"])
@pytest.mark.parametrize("change", ["column", "spelling"])
@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_file_with_event_ids_and_other_key_values_adds_nothing(cluster, has_trigger, change, command):
    """Steps: write a file in which every row has the key, and again with an option that gives the key other values.

    Trigger: every row also has an `event_id`.
    """
    cluster.run_checked_command("dataset", "put", "ads", "auction_id=string", "--key", "auction_id")
    rows = [f"user{index},2026-11-01T10:00:00Z,click,{1000 + index}.0,r{index},e{index}" for index in range(ROW_COUNT)]
    path = cluster.write_file("clicks.csv", "\n".join(["user_id,timestamp,event_type,auction,request,line", *rows]))
    id_option = "--rename=line=event_id" if has_trigger else "--rename=line="
    first_options = ["--rename=auction=auction_id", "--rename=request="]
    options = {
        "column": ["--rename=auction=", "--rename=request=auction_id"],
        "spelling": [*first_options, "--float-labels", "verbatim"],
    }[change]
    cluster.run_checked_command(command, "ads", path, id_option, *first_options)
    result = cluster.run_command(command, "ads", path, id_option, *options)
    if (event_count := count_events(cluster)) != ROW_COUNT:
        pytest.fail(f"expected {ROW_COUNT} events, actual {event_count}; the second command printed {result.stderr!r}")
