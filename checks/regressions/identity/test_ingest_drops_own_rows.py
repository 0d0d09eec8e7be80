"""`ingest FILE` keeps a row with an `event_id` that has the user, timestamp and type of a row of the same file without one."""

import signal

import pytest

from support.harness import Cluster
from support.kafka_broker import count_events
from support.open_loads import start_ingest

USER_COUNT = 100
VIEW_COUNT = 2_500_000
HEADER = "user_id,timestamp,event_type,event_id,campaign\n"


def format_file(region):
    """Return two distinct clicks of each user in one second, of which one has an `event_id`."""
    return HEADER + "".join(
        f"{region}{index},2026-11-01T10:00:00Z,click,,spring\n{region}{index},2026-11-01T10:00:00Z,click,e{index},spring\n"
        for index in range(USER_COUNT)
    )


@pytest.mark.parametrize("has_trigger", [True, False])
def test_files_of_other_users_keep_all_rows(cluster, has_trigger):
    """Steps: write two files of the same hour and of disjoint users, by `ingest` as the trigger and otherwise by `load`."""
    cluster.run_checked_command("dataset", "put", "ads", "campaign=string")
    for region in ["east", "west"]:
        path = cluster.write_file(f"{region}.csv", format_file(region))
        cluster.run_checked_command("ingest" if has_trigger else "load", "ads", path)
    assert count_events(cluster) == 4 * USER_COUNT


@pytest.mark.parametrize("command", ["ingest", "load"])
def test_file_keeps_all_rows_after_file_with_id_in_its_hour(cluster, command):
    cluster.run_checked_command("dataset", "put", "ads", "campaign=string")
    for content in [f"{HEADER}ana,2026-11-01T10:30:00Z,click,first,spring\n", format_file("east")]:
        cluster.run_checked_command(command, "ads", cluster.write_file("clicks.csv", content))
    assert count_events(cluster) == 1 + 2 * USER_COUNT


@pytest.mark.parametrize("command", ["ingest", "load"])
def test_distant_ties_with_only_key_and_only_id_both_count(cluster, command):
    """The views between the two clicks of a user exceed a live batch."""
    cluster.run_checked_command("dataset", "put", "ads", "auction=string", "--key", "auction")
    view_count = 150_000
    for region in ["east", "west"]:
        rows = [f"{region}{index},2026-11-01T10:00:00Z,click,,a{index}\n" for index in range(USER_COUNT)]
        rows += [f"{region}{index},2026-11-01T10:00:00Z,view,,v{index}\n" for index in range(view_count)]
        rows += [f"{region}{index},2026-11-01T10:00:00Z,click,e{index},\n" for index in range(USER_COUNT)]
        content = "user_id,timestamp,event_type,event_id,auction\n" + "".join(rows)
        cluster.run_checked_command(command, "ads", cluster.write_file(f"{region}.csv", content))
    assert count_events(cluster) - 2 * view_count == 4 * USER_COUNT


@pytest.mark.extended
@pytest.mark.parametrize(("has_trigger", "has_other_load"), [(True, False), (False, False), (True, True)])
def test_resent_file_keeps_all_rows(has_trigger, has_other_load):
    """Steps: ingest one file whose last rows are the clicks. The trigger is an earlier run that is killed in its upload.

    With `has_other_load`, a click of another user in that hour is loaded before the second run.
    """
    header, clicks = format_file("east").split("\n", 1)
    views = "".join(f"{index},1793440800,view,{index},\n" for index in range(VIEW_COUNT))
    with Cluster(1) as cluster:
        cluster.run_checked_command("dataset", "put", "ads", "campaign=string")
        path = cluster.write_file("east.csv", f"{header}\n{views}{clicks}")
        if has_trigger:
            ingest = start_ingest(cluster, path)
            ingest.send_signal(signal.SIGKILL)
            assert ingest.wait(60) != 0, "ingest ended before the signal"
        if has_other_load:
            content = f"{header}\nana,2026-11-01T10:00:00Z,click,,spring\n"
            cluster.run_checked_command("load", "ads", cluster.write_file("other.csv", content))
        cluster.run_checked_command("ingest", "ads", path)
        if (click_count := count_events(cluster) - VIEW_COUNT - has_other_load) != 2 * USER_COUNT:
            pytest.fail(f"expected {2 * USER_COUNT} clicks, actual {click_count}")
