"""Events whose decimals an earlier release rounded to six places."""

import json
import subprocess
import time
from pathlib import Path

import pytest

from support.harness import Cluster, get_binary_path, wait_until

SAMPLE_PATH = Path(__file__).parents[3] / "crates/userseq/tests/samples/decimals-0.2.0.tar.gz"


def restart_cluster(cluster: Cluster, release: str) -> None:
    cluster.stop()
    cluster.binary_path = get_binary_path(release)
    cluster.start()


@pytest.mark.releases
def test_reload_adds_nothing_after_load_of_old_export():
    """A reload adds nothing after the load of an old export.

    Steps: 0.2.0 loads 100 rows without ids, and rounds their revenues. 0.3.0 exports the dataset as Parquet. After the
    upgrade, `load` creates a dataset from that file alone, and the original file is loaded there again.
    """
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as cluster:
        rows = "".join(f"{user},2026-11-01T10:00:00Z,bid,0.0000121\n" for user in range(100))
        path = cluster.write_file("old.csv", f"user_id,timestamp,event_type,revenue\n{rows}")
        cluster.run_command("load", "ads", path).check_returncode()
        restart_cluster(cluster, "0.3.0")
        output_directory = cluster.directory / "export"
        cluster.run_command("export", "ads", output_directory).check_returncode()
        restart_cluster(cluster, None)

        cluster.run_command("load", "moved", output_directory).check_returncode()
        cluster.run_command("load", "moved", path)
        event_count = cluster.query("moved", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == 100, f"expected 100 events after the reload, got {event_count}"


def restart_upgraded(cluster: Cluster, *indexes: int) -> None:
    for index in indexes:
        cluster.nodes[index]["argv"][0] = get_binary_path()
    cluster.restart_nodes(*indexes)
    wait_until(lambda: cluster.query("ads", {"type": "count"}, indexes[0])[0] == 200, 60, "a query")
    time.sleep(5)


def count_bids(cluster: Cluster, index: int) -> int:
    status, reply = cluster.query("ads", {"type": "count", "events": {"event": "bid"}}, index)
    assert status == 200, reply
    return sum(row["events"] for row in reply["rows"])


@pytest.mark.releases
def test_lagging_replica_replays_to_same_events():
    """A lagging replica replays to the same events.

    Steps: while one node is down, 0.3.0 commits a bid with the cost 0.0000121, and then its duplicate with 0.0000124.
    The bid is erased by its cost, and purged. After the upgrade, another load commits. Then the
    fourth node returns.
    """
    header = "user_id,timestamp,event_type,cost\n"
    snapshot_retention_seconds = 75
    with Cluster(4, binary_path=get_binary_path("0.3.0")) as cluster:
        path = cluster.write_file("views.csv", f"{header}ann,2026-10-01,view,1.5\n")
        cluster.run_command("load", "ads", path).check_returncode()
        cluster.kill_nodes(3)
        for cost in ("0.0000121", "0.0000124"):
            rows = "".join(f"{user},2026-11-01,bid,{cost}\n" for user in range(300))
            cluster.run_command("ingest", "ads", cluster.write_file("bids.csv", header + rows)).check_returncode()
        matcher = {"where": [{"property": "cost", "op": "lt", "value": 0.0000122}]}
        cluster.run_command("erase", "ads", "--events", json.dumps(matcher), "--yes").check_returncode()
        time.sleep(snapshot_retention_seconds + 5)
        assert cluster.request("POST", "/v1/datasets/ads/compact")[0] == 200
        cluster.stop()
        cluster.binary_path = get_binary_path()
        restart_upgraded(cluster, 0, 1, 2)
        cluster.run_checked_command("load", "ads", cluster.write_file("new.csv", f"{header}ann,2026-10-02,view,1.5\n"))
        restart_upgraded(cluster, 3)
        counts = [count_bids(cluster, index) for index in range(4)]
        assert not any(counts), f"expected no bids, got {counts} from the four nodes"


def run_commands(cluster, *commands):
    for arguments in commands:
        result = cluster.run_command(*arguments)
        assert result.returncode == 0, result.stderr


@pytest.mark.releases
def test_reload_adds_nothing_after_move_by_export():
    """A reload adds nothing after a move by export.

    Steps: release 0.2.0 loads a file without `event_id` whose revenue has over six places, and backs it up. The backup
    is restored. "For all 12 places, `export` it and `load` the files into a new dataset". The file is loaded again
    there.
    """
    content = "user_id,timestamp,event_type,revenue\nana,2026-11-01T10:00:00Z,bid,0.3333333333\n"
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as old_cluster, Cluster(1) as cluster:
        path = cluster.write_file("day.csv", content)
        backup_directory, export_directory = cluster.directory / "backup", cluster.directory / "export"
        run_commands(old_cluster, ["load", "old", path], ["backup", "old", backup_directory])
        run_commands(cluster, ["restore", "old", backup_directory], *[])
        run_commands(cluster, ["export", "old", export_directory], ["load", "new", export_directory])
        result = cluster.run_command("load", "new", path)
        row = cluster.query("new", {"type": "count"})[1]["rows"][0]
        assert row["events"] == 1, f"the reload exited with {result.returncode} and left {row}, expected 1 event"


def test_new_events_differ_by_their_seventh_decimal_place():
    """New events differ by their seventh decimal place.

    Steps: restore the sample backup of release 0.2.0. Send two live batches, each with one bid of one user in one
    second, with the revenues 0.0000121 and 0.0000124.
    """
    with Cluster() as cluster:
        subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", cluster.directory, "backup"], check=True)
        result = cluster.run_command("restore", "ads", cluster.directory / "backup")
        assert result.returncode == 0, result.stderr
        for revenue in ("0.0000121", "0.0000124"):
            content = f"user_id,timestamp,event_type,revenue\nana,2026-11-01T10:00:00Z,bid,{revenue}\n"
            status, body = cluster.request("POST", "/v1/datasets/ads/events", content, {"Content-Type": "text/csv"})
            assert status == 200, body
        query = {"type": "count", "events": {"event": "bid"}, "min_snapshot": body["sequence"]}
        row = cluster.query("ads", query)[1]["rows"][0]
        assert row["events"] == 2, f"expected 2 acknowledged events, got {row}"


def test_late_events_differ_by_their_seventh_decimal_place():
    """Late events differ by their seventh decimal place.

    Steps: restore the sample backup of release 0.2.0, which has clicks with a revenue on 1 and 2 November. Send two
    live batches, each with one click of another user at the time of the first click, with the revenues 0.0000121 and
    0.0000124.
    """
    with Cluster(1) as cluster:
        subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", cluster.directory, "backup"], check=True)
        cluster.run_command("restore", "ads", cluster.directory / "backup").check_returncode()
        timestamp = f"2026-11-0{1}T10:00:00Z"
        for revenue in ("0.0000121", "0.0000124"):
            content = f"user_id,timestamp,event_type,revenue\ncho,{timestamp},click,{revenue}\n"
            status, body = cluster.request("POST", "/v1/datasets/ads/events", content, {"Content-Type": "text/csv"})
            assert status == 200, body
        row = cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]})[1]["rows"][0]
        if row["events"] != 6:
            pytest.fail(f"expected the 4 restored and 2 acknowledged events, got {row}")
