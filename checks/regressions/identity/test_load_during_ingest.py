"""A file with ids that `ingest` sends, and a loaded file of the same events without ids, count each event once."""

import signal

import pytest

from support.harness import Cluster
from support.open_loads import start_ingest

CLICK_COUNT = 100
VIEW_COUNT = 2_500_000
CLICKS_WITHOUT_IDS = "user_id,timestamp,event_type,cost\n" + "".join(
    f"user{index},2026-11-01T10:00:00Z,click,{index}\n" for index in range(CLICK_COUNT)
)
HEADER_WITH_IDS = "user_id,timestamp,event_type,cost,event_id\n"
CLICKS_WITH_IDS = "".join(
    f"user{index},2026-11-01T10:00:00Z,click,{index},click{index}\n" for index in range(CLICK_COUNT)
)


def count_events(cluster, event_type):
    status, reply = cluster.query("ads", {"type": "count", "events": {"event": event_type}})
    assert status == 200, reply
    return sum(row["events"] for row in reply["rows"])


def check_click_count(cluster, exit_codes):
    click_count = count_events(cluster, "click")
    if click_count != CLICK_COUNT:
        warning = cluster.request("GET", "/v1/datasets/ads")[1].get("identity_warning")
        pytest.fail(f"expected {CLICK_COUNT} clicks, actual {click_count}; {exit_codes=}, identity_warning {warning!r}")


@pytest.mark.extended
@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("is_replacement", [False, True])
def test_load_during_ingest_counts_once(is_replacement, has_trigger):
    """Steps: ingest a file with ids whose last rows are clicks. Load the same clicks without ids: with the trigger
    while `ingest` is paused in its upload, and otherwise after it has ended.
    """
    views = "".join(f"{index},1793440800,view,0,{index}\n" for index in range(VIEW_COUNT))
    options = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"] if is_replacement else []
    with Cluster(1) as cluster:
        cluster.run_checked_command("dataset", "put", "ads", "cost=integer")
        path = cluster.write_file("with_ids.csv", HEADER_WITH_IDS + views + CLICKS_WITH_IDS)
        ingest = start_ingest(cluster, path)
        if has_trigger:
            ingest.send_signal(signal.SIGSTOP)
        else:
            ingest.wait(120)
        load = cluster.run_command("load", "ads", cluster.write_file("without_ids.csv", CLICKS_WITHOUT_IDS), *options)
        ingest.send_signal(signal.SIGCONT)
        check_click_count(cluster, {"load": load.returncode, "ingest": ingest.wait(120)})


@pytest.mark.parametrize("has_trigger", [True, False])
def test_ingest_of_file_with_one_row_without_id_counts_once(cluster, has_trigger):
    """Steps: load clicks without ids, and ingest them with ids. With the trigger that file also has a view without id."""
    cluster.run_checked_command("load", "ads", cluster.write_file("without_ids.csv", CLICKS_WITHOUT_IDS))
    view = "ana,2026-11-01T10:00:00Z,view,0,\n" if has_trigger else ""
    ingest = cluster.run_command(
        "ingest", "ads", cluster.write_file("with_ids.csv", HEADER_WITH_IDS + CLICKS_WITH_IDS + view)
    )
    check_click_count(cluster, {"ingest": ingest.returncode})
