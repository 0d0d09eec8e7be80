"""A file with ids does not count twice under other values of the key."""

import pytest

from support.kafka_broker import count_events

ROW_COUNT = 100
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="A digest from before the key lacks its values")


@pytest.mark.parametrize("command", ["ingest", "load"])
@pytest.mark.parametrize("change", ["column", "spelling"])
@pytest.mark.parametrize("has_trigger", [True, False])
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


def write_clicks(cluster, day=1):
    rows = [f"user{index},2026-11-0{day}T10:00:00Z,click,{index},{index + 500},e{index}" for index in range(ROW_COUNT)]
    return cluster.write_file(
        f"clicks/{day}.csv", "\n".join(["user_id,timestamp,event_type,auction,request,line", *rows])
    )


@pytest.mark.parametrize("command", ["ingest", "load"])
@pytest.mark.parametrize("other_options", [["--rename=request=event_id"], []], ids=["other_column", "no_id"])
def test_file_with_other_event_ids_needs_allow_reread(cluster, command, other_options):
    cluster.run_checked_command(
        "dataset", "put", "ads", "auction=integer", "request=integer", "line=string", "--append"
    )
    path = write_clicks(cluster)
    cluster.run_checked_command(command, "ads", path, "--rename=line=event_id")
    result = cluster.run_command(command, "ads", path, *other_options)
    assert "other event ids" in result.stderr and count_events(cluster) == ROW_COUNT, result.stderr
    cluster.run_checked_command(command, "ads", path, *other_options, "--allow-reread")
    cluster.run_checked_command(command, "ads", path, "--rename=line=event_id")
    assert count_events(cluster) == 2 * ROW_COUNT


@pytest.mark.parametrize("command", ["ingest", "load"])
def test_unchanged_file_is_accepted_beside_new_one_after_changes_of_key(cluster, command):
    """Steps: write all earlier files and a new one after the key is declared, after it is widened, and after it is renamed."""
    cluster.run_checked_command("dataset", "put", "ads", "auction=integer", "request=integer")
    changes = [
        ["put", "ads"],
        ["put", "ads", "--key", "auction,request"],
        ["put", "ads", "auction=decimal"],
        ["rename-property", "ads", "auction", "sale"],
    ]
    for day, change in enumerate(changes, 1):
        cluster.run_checked_command("dataset", *change)
        cluster.run_checked_command(command, "ads", write_clicks(cluster, day).parent, "--rename=line=event_id")
        assert count_events(cluster) == day * ROW_COUNT


def test_load_by_key_corrects_event_ids_of_its_file(cluster):
    cluster.run_checked_command("dataset", "put", "ads", "auction=integer", "--key", "auction")
    paths = [write_clicks(cluster, day) for day in (1, 2)]
    cluster.run_checked_command("load", "ads", paths[0], "--rename=line=event_id", "--rename=request=")
    cluster.run_checked_command("load", "ads", *paths, "--rename=request=event_id", "--rename=line=")
    assert count_events(cluster) == 2 * ROW_COUNT


@OPEN_BUG
def test_file_from_before_key_adds_nothing_with_other_key_values(cluster):
    path = write_clicks(cluster)
    cluster.run_checked_command("load", "ads", path, "--rename=line=event_id")
    cluster.run_checked_command("dataset", "put", "ads", "--key", "auction")
    cluster.run_command("load", "ads", path, "--rename=line=event_id", "--rename=auction=", "--rename=request=auction")
    if (event_count := count_events(cluster)) != ROW_COUNT:
        pytest.fail(f"expected {ROW_COUNT} events, actual {event_count}")
