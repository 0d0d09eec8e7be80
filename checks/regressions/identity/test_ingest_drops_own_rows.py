"""`ingest FILE` keeps a row with an `event_id` that has the user, timestamp and type of a row of the same file without one."""

import signal

import pytest

from support.harness import Cluster, wait_until
from support.kafka_broker import count_events

USER_COUNT = 100
VIEW_COUNT = 2_500_000
OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="a batch cannot tell its file's rows from another's")


def format_file(region):
    """Return two distinct clicks of each user in one second, of which one has an `event_id`."""
    return "user_id,timestamp,event_type,event_id,campaign\n" + "".join(
        f"{region}{index},2026-11-01T10:00:00Z,click,,spring\n{region}{index},2026-11-01T10:00:00Z,click,e{index},spring\n"
        for index in range(USER_COUNT)
    )


@pytest.mark.parametrize("has_trigger", [True, False])
def test_files_of_other_users_keep_all_rows(cluster, has_trigger):
    """Steps: write two files of the same hour and of disjoint users, by `ingest` as the trigger and otherwise by `load`.

    The second `ingest` may be refused. It must then store nothing, and the `load` that it advises must store all rows.
    """
    cluster.run_checked_command("dataset", "put", "ads", "campaign=string")
    for region in ["east", "west"]:
        path = cluster.write_file(f"{region}.csv", format_file(region))
        result = cluster.run_command("ingest" if has_trigger else "load", "ads", path)
        if result.returncode != 0:
            assert has_trigger and region == "west" and "`userseq load ads FILE`" in result.stderr, result.stderr
            assert count_events(cluster) == 2 * USER_COUNT
            result = cluster.run_checked_command("load", "ads", path)
    if (event_count := count_events(cluster)) != 4 * USER_COUNT:
        pytest.fail(
            f"expected {4 * USER_COUNT} events, actual {event_count}; output {result.stdout!r} {result.stderr!r}"
        )


@pytest.mark.extended
@pytest.mark.parametrize(
    ("has_trigger", "has_other_load"), [(True, False), (False, False), pytest.param(True, True, marks=OPEN_BUG)]
)
def test_resent_file_keeps_all_rows(has_trigger, has_other_load):
    """Steps: ingest one file whose last rows are the clicks. The trigger is an earlier run that is killed in its second pass.

    With `has_other_load`, a click of another user in that hour is loaded before the second run.
    """
    header, clicks = format_file("east").split("\n", 1)
    views = "".join(f"{index},1793440800,view,{index},\n" for index in range(VIEW_COUNT))
    with Cluster(1) as cluster:
        cluster.run_checked_command("dataset", "put", "ads", "campaign=string")
        path = cluster.write_file("east.csv", f"{header}\n{views}{clicks}")
        if has_trigger:
            ingest = cluster.spawn_process([cluster.binary_path, "ingest", "ads", path, "--url", cluster.urls[0]])
            wait_until(lambda: count_events(cluster) > 0, 120, "the load of the first pass")
            ingest.send_signal(signal.SIGKILL)
            assert ingest.wait(60) != 0, "ingest ended before the signal"
        if has_other_load:
            content = f"{header}\nana,2026-11-01T10:00:00Z,click,,spring\n"
            cluster.run_checked_command("load", "ads", cluster.write_file("other.csv", content))
        cluster.run_checked_command("ingest", "ads", path)
        if (click_count := count_events(cluster) - VIEW_COUNT - has_other_load) != 2 * USER_COUNT:
            pytest.fail(f"expected {2 * USER_COUNT} clicks, actual {click_count}")
