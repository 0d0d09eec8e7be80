"""Writes that escape the check of a key, or the record of known files."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from support.harness import Cluster

PATH = "/v1/datasets/ads"
HEADER = "user_id,timestamp,event_type,event_id,auction_id\n"


def count_events(cluster, user_id):
    return len(cluster.query("ads", {"type": "timeline", "user_id": user_id})[1]["rows"])


@pytest.mark.slow
@pytest.mark.xfail(raises=pytest.fail.Exception, reason="live rows during the scan of a key are not compared by it")
def test_live_copy_during_key_scan_is_dropped_or_refuses_key():
    """Steps: declare a key for a million events. During its scan, send a row with a stored key and another `event_id`."""
    rows = "".join(f"user{index},2026-11-02T10:00:00Z,click,first,a1\n" for index in range(1_000_000))
    with Cluster(1) as cluster, ThreadPoolExecutor(1) as executor:
        cluster.run_checked_command("load", "ads", cluster.write_file("day.csv", HEADER + rows))
        declaration = executor.submit(cluster.request, "PUT", f"{PATH}/identity", {"key": ["auction_id"]})
        time.sleep(0.02)
        row = "user0,2026-11-02T10:00:00Z,click,second,a1\n"
        status, reply = cluster.request("POST", f"{PATH}/events", HEADER + row, {"Content-Type": "text/csv"})
        assert status == 200, reply
        assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200
        if declaration.result()[0] == 200 and (event_count := count_events(cluster, "user0")) != 1:
            pytest.fail(f"expected a refused key or 1 event, got the key and {event_count} events")


@pytest.mark.extended
@pytest.mark.xfail(raises=pytest.fail.Exception, reason="a dataset remembers only its newest 9,000 to 10,000 files")
def test_old_file_with_other_settings_is_refused_after_many_files():
    """Steps: load a file, then 10,002 files of later events, and then the first file with another `--date-order`."""
    with Cluster(1) as cluster:
        path = cluster.write_file("old.csv", "user_id,timestamp,event_type\nana,01/02/2026,click\n")
        cluster.run_checked_command("load", "ads", path, "--date-order", "mdy")
        for day in (2, 3):
            directory = cluster.directory / f"day{day}"
            directory.mkdir()
            for index in range(5_001):
                content = f"user_id,timestamp,event_type\nuser{index},2026-11-0{day},click\n"
                (directory / f"{index}.csv").write_text(content)
            cluster.run_checked_command("load", "ads", directory)
        result = cluster.run_command("load", "ads", path, "--date-order", "dmy")
        if (event_count := count_events(cluster, "ana")) != 1:
            pytest.fail(f"expected a refusal and 1 event, got exit code {result.returncode} and {event_count} events")
