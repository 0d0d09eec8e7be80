"""Events whose decimals an earlier release rounded to six places."""

import json
import subprocess
import time
from decimal import Decimal
from pathlib import Path

import pyarrow
import pyarrow.parquet
import pytest
import userseq

from support.export_loads import (
    CLICK_ROWS,
    CLICKS,
    HEADER,
    count_clicks,
    create_rounded_export,
    hold_export_load,
    start_ingest,
)
from support.harness import Cluster, get_binary_path, wait_until
from support.tcp_proxy import TcpProxy

SAMPLE_PATH = Path(__file__).parents[3] / "crates/userseq/tests/samples/decimals-0.2.0.tar.gz"


def test_reload_adds_nothing_after_move_through_python():
    """A reload adds nothing after a move through Python.

    Steps: export the sample backup of release 0.2.0 as Parquet, and load it as an Arrow table into a new dataset. Load
    a row with the revenue 1.0000001, which that release stored as the sample's first event.
    """
    with Cluster(1) as cluster:
        export_path, client = create_rounded_export(cluster), userseq.Client(cluster.urls[0])
        table = pyarrow.concat_tables(map(pyarrow.parquet.read_table, sorted(export_path.glob("*.parquet"))))
        client.load("new", table)
        path = cluster.write_file("day.csv", f"{HEADER}ann,2026-11-01T10:00:00Z,click,1.0000001\n")
        cluster.run_command("load", "new", path).check_returncode()
        event_count = cluster.query("new", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == 4, f"the reload left {event_count} events, expected 4"

        row = next(row for row in table.to_pylist() if row["revenue"] == 1 and row["event_id"] is None)
        rows = [{**row, "revenue": Decimal(revenue)} for revenue in ("0.0000121", "0.0000122")]
        table = pyarrow.concat_tables([table, pyarrow.Table.from_pylist(rows, table.schema)])
        inserted_count = client.load("extended", table).inserted_count
        assert inserted_count == 6, f"the extended table gave {inserted_count} events, expected 6"
        # A dataset that has had a write takes no ranges, and still takes the rows.
        assert client.load("extended", table.slice(0, 4)).inserted_count == 0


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
    The bid is erased by its cost, and purged. After the upgrade, a load gives the dataset its final precision. Then the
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
        cluster.run_command("load", "ads", path).check_returncode()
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


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="Rounded events of release 0.2.0 that are moved to a new dataset as CSV are duplicated by a reload of "
    "their file",
)
def test_reload_adds_nothing_after_move_as_csv():
    """A reload adds nothing after a move as CSV.

    Steps: restore the sample backup of release 0.2.0, export it as CSV, and load that into a new dataset. Load a row
    with the revenue 1.0000001, which that release stored as the sample's first event.
    """
    with Cluster(1) as cluster:
        subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", cluster.directory, "backup"], check=True)
        export_path = cluster.directory / "export"
        content = "user_id,timestamp,event_type,revenue\nann,2026-11-01T10:00:00Z,click,1.0000001\n"
        cluster.run_command("restore", "old", cluster.directory / "backup").check_returncode()
        cluster.run_command("export", "old", export_path).check_returncode()
        status, text = cluster.request("GET", "/v1/datasets/old/export?format=csv")
        assert status == 200, text
        export_path = cluster.write_file("export.csv", text)
        for path in (export_path, cluster.write_file("day.csv", content)):
            cluster.run_command("load", "new", path).check_returncode()
        row = cluster.query("new", {"type": "count"})[1]["rows"][0]
        if row["events"] != 4:
            pytest.fail(f"the reload left {row}, expected 4 events")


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


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="Rows without an id that differ only after the sixth decimal place merge, in the times of an earlier "
    "release's own such rows",
)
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


NEW_REVENUES = ["0.0000121", "0.0000124"]


def format_rows(dates: list[str], revenues: list[str]) -> str:
    rows = [f"u{user},{date},bid,{revenue}\n" for user in range(5) for date in dates for revenue in revenues]
    return "user_id,timestamp,event_type,revenue\n" + "".join(rows)


OLD_FILE = format_rows(["2026-03-01", "2099-01-01"], ["0.0000124", "0.0000121"])
OLD_BATCH = format_rows(["2026-04-01"], ["0.0000124", "0.0000121"])
NEW_FILE = format_rows(["2026-04-02"], NEW_REVENUES)


def write_rows(cluster: Cluster, command: str, dataset: str, content: str) -> int:
    """Return the number of events after the write."""
    if command == "http":
        status, reply = cluster.request("POST", f"/v1/datasets/{dataset}/events", content, {"Content-Type": "text/csv"})
        assert status == 200, reply
    else:
        reply = json.loads(
            cluster.run_checked_command(command, dataset, cluster.write_file("rows.csv", content)).stdout
        )
    status, answer = cluster.query(dataset, {"type": "count", "min_snapshot": reply["sequence"]})
    assert status == 200, answer
    return answer["rows"][0]["events"]


def check_reloads(cluster: Cluster, dataset: str, contents: list[str], expected: int) -> None:
    for command in ("ingest", "http", "load"):
        for content in contents:
            count = write_rows(cluster, command, dataset, content)
            assert count == expected, f"{command} left {count} events in {dataset}, expected {expected}"


def check_release(release: str) -> None:
    with Cluster(3, binary_path=get_binary_path(release)) as cluster:
        write_rows(cluster, "load", "ads", OLD_FILE)
        write_rows(cluster, "load", "open", OLD_FILE)
        cluster.run_checked_command("load-begin", "open", "--idempotency-key", "night")
        cluster.run_checked_command(
            "load-add", "open", "--load", "night", "--part", 0, cluster.write_file("part.csv", OLD_BATCH)
        )
        cluster.run_checked_command("backup", "ads", cluster.directory / "old-backup")
        assert write_rows(cluster, "http", "ads", OLD_BATCH) == 30
        cluster.kill_nodes(0, 1, 2)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 60, "the first answer")

        counts = [write_rows(cluster, "http", "ads", format_rows(["2026-04-02"], [cost])) for cost in NEW_REVENUES]
        assert counts == [35, 40], f"two batches after {release} left {counts} events, expected [35, 40]"
        check_reloads(cluster, "ads", [OLD_FILE, OLD_BATCH, NEW_FILE], 40)
        cluster.run_checked_command("dataset", "compact", "ads")
        cluster.stop()
        cluster.start()
        cluster.run_checked_command("backup", "ads", cluster.directory / "new-backup")
        for name in ("old", "new"):
            cluster.run_checked_command("restore", name, cluster.directory / f"{name}-backup")
        check_reloads(cluster, "ads", [OLD_FILE, NEW_FILE], 40)
        check_reloads(cluster, "new", [OLD_FILE, NEW_FILE], 40)
        check_reloads(cluster, "old", [OLD_FILE], 20)

        check_reloads(cluster, "open", [OLD_FILE], 20)
        cluster.run_checked_command("load-commit", "open", "--load", "night", "--parts", 1)
        check_reloads(cluster, "open", [OLD_BATCH], 30)


@pytest.mark.releases
def test_upgraded_dataset_keeps_seventh_decimal_place():
    """An upgraded dataset keeps the seventh decimal place.

    Steps: a release loads a file and takes a live batch, whose rows differ only in the seventh place; one is dated
    2099. Its nodes are killed before a flush, and upgraded. Two batches of a later day differ only in the seventh
    place. Everything is written again over HTTP and with `ingest` and `load`: after the upgrade, a compaction and a
    restart, and in the restored backups of both releases. The same with a load of the release that is still open, after
    which no reload may add an event either.
    """
    check_release("0.2.0")
    check_release("0.3.0")


@pytest.mark.releases
def test_aborted_load_of_export_does_not_merge_live_events():
    """An aborted load of an export does not merge live events.

    Steps: 0.3.0 exports 48 hourly bids as Parquet. After the upgrade, declare an empty dataset with `PUT`. Load the
    export into it with a file whose event ids conflict, so that `load` exits with 1 and discards the load. Send two
    live batches, each with one bid of the same user and time, with the revenues 0.0000121 and 0.0000122.
    """
    header = "user_id,timestamp,event_type,revenue\n"
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        rows = "".join(f"u{hour},{1790000000 + 3600 * hour},bid,0.5\n" for hour in range(48))
        cluster.run_command("load", "old", cluster.write_file("old.csv", header + rows)).check_returncode()
        output_directory = cluster.directory / "export"
        cluster.run_command("export", "old", output_directory).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"revenue": "decimal"}})[0] == 200
        rows = "".join(f"1,bob,1790000000,purchase,{revenue}\n" for revenue in (1, 2))
        paths = [cluster.write_file("conflicts.csv", f"event_id,{header}{rows}")]
        result = cluster.run_command("load", "ads", *paths, *[output_directory])
        assert result.returncode == 1 and "keep-first" in result.stderr, result.stderr

        for revenue in ("0.0000121", "0.0000122"):
            body = f"{header}ana,1790050000,bid,{revenue}\n"
            status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
            assert status == 200, reply
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[1]["rows"][0]["events"]
        assert event_count == 2, f"expected 2 acknowledged events, got {event_count}"


EXPORTED_HEADER = "user_id,timestamp,event_type,revenue\n"


class WritingProxy(TcpProxy):
    """Loads one row into `dataset` before it forwards the request for part 2."""

    def __init__(self, cluster: Cluster, dataset: str) -> None:
        super().__init__(cluster.urls[0])
        self.cluster, self.dataset, self.has_written = cluster, dataset, False

    def forward_request(self, chunk, node) -> None:
        if b"part=2" in chunk:
            path = self.cluster.write_file("new.csv", f"{EXPORTED_HEADER}ann,2026-12-01,bid,1.5\n")
            self.has_written = self.cluster.run_command("load", self.dataset, path).returncode == 0
        node.sendall(chunk)


@pytest.mark.releases
def test_reload_adds_nothing_after_export_across_first_write():
    """A reload adds nothing after an export across the first write.

    Steps: release 0.2.0 loads 40 rows with seven decimal places, and rounds them. After the upgrade, the dataset is
    exported in four parts, and a load commits before the third. Load the export into a new dataset, and then the first
    file. The same for a backup.
    """
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as cluster:
        rows = "".join(f"u{user},2026-{user % 10 + 1:02}-01,bid,0.3333333\n" for user in range(40))
        old_path = cluster.write_file("old.csv", EXPORTED_HEADER + rows)
        for dataset in ("export", "backup"):
            cluster.run_command("load", dataset, old_path).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_until(lambda: cluster.query("backup", {"type": "count"})[0] == 200, 60, "the first answer")

        for save_command, load_command in (("backup", "restore"), ("export", "load")):
            dataset, copy, output_directory = save_command, f"{save_command}_copy", cluster.directory / save_command
            with WritingProxy(cluster, dataset) as proxy:
                options = ["--file-events", 10, "--threads", 1, "--url", proxy.url]
                cluster.run_command(save_command, dataset, output_directory, *options).check_returncode()
            assert proxy.has_written
            cluster.run_command(load_command, copy, output_directory).check_returncode()
            cluster.run_command("load", copy, old_path).check_returncode()
            row = cluster.query(copy, {"type": "count"})[1]["rows"][0]
            assert row["events"] == 40, f"the reload after the {save_command} left {row}, expected 40 events"


def test_load_of_export_does_not_change_running_ingest():
    """A load of an export does not change a running ingest.

    Steps: export the sample backup of release 0.2.0, and start `ingest` of standard input into a declared, empty
    dataset. In the dataset `removed`, a load of the export has set its ranges before that, and is then aborted. In
    `added`, such a load begins and commits only after `ingest` has started. Then pipe two clicks that differ only in
    the seventh decimal place, and `load` them again.
    """
    with Cluster(1) as cluster:
        export_path, processes, click_counts = create_rounded_export(cluster, "removed", "added"), {}, {}
        with hold_export_load(cluster, "removed", export_path):
            processes = {dataset: start_ingest(cluster, dataset) for dataset in ("removed", "added")}
            cluster.run_command("load", "added", export_path).check_returncode()
        for dataset in ("removed", "added"):
            process = processes.get(dataset) or start_ingest(cluster, dataset)
            process.communicate("".join(CLICK_ROWS), timeout=60)
            assert process.returncode == 0
            first_count = count_clicks(cluster, dataset)
            cluster.run_command("load", dataset, cluster.write_file("clicks.csv", CLICKS)).check_returncode()
            click_counts[dataset] = (first_count, count_clicks(cluster, dataset))
        assert set(click_counts.values()) == {(2, 2)}, f"expected 2 clicks before and after the reload: {click_counts}"


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    reason="A failed load of an export leaves its rounded ranges if the dataset's first write commits before they "
    "are removed",
)
def test_first_write_beside_failed_load_keeps_its_precision():
    """A first write beside a failed load keeps its precision.

    Steps: declare a dataset, and fail a load of an export of release 0.2.0's events. While another load is still open,
    commit one live batch. Abort that load. Then send two batches, each with one click in the ranges, which differ only
    in the seventh decimal place.
    """
    with Cluster(1) as cluster:

        def send_batch(row: str) -> None:
            status, reply = cluster.request(
                "POST", "/v1/datasets/ads/events", HEADER + row, {"Content-Type": "text/csv"}
            )
            assert status == 200, reply
            assert cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[0] == 200

        first_row = "bob,2026-11-30,purchase,2.5\n"
        with hold_export_load(cluster, "ads", create_rounded_export(cluster, "ads")):
            send_batch(first_row)
        for row in [first_row, *CLICK_ROWS]:
            send_batch(row)
        click_count = count_clicks(cluster, "ads")
        if click_count != 2:
            pytest.fail(f"expected 2 acknowledged clicks, got {click_count}")


def send_rows(cluster: Cluster, rows: str) -> int:
    content = f"user_id,timestamp,event_type,revenue\n{rows}"
    path = "/v1/datasets/ads/events?add_columns=true"
    status, reply = cluster.request("POST", path, content, {"Content-Type": "text/csv"})
    assert status == 200, reply
    return reply["sequence"]


@pytest.mark.releases
def test_events_of_new_times_differ_by_their_seventh_decimal_place():
    """Events of new times differ by their seventh decimal place.

    Steps: a dataset of 0.3.0 has one view of January, and no decimal. After the upgrade, the feed sends bids of 1
    December with the revenues 1.5 and 2.5. Then two batches each have one bid of noon of that day, with the revenues
    0.0000121 and 0.0000124.
    """
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        old_path = cluster.write_file("old.csv", "user_id,timestamp,event_type\nann,2026-01-01,view\n")
        cluster.run_command("load", "ads", old_path).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 60, "the first answer")

        first_revenue = "1.5"
        send_rows(cluster, f"bob,2026-12-01T00:00:00Z,bid,{first_revenue}\nbob,2026-12-01T23:00:00Z,bid,2.5\n")
        for revenue in ("0.0000121", "0.0000124"):
            sequence = send_rows(cluster, f"cho,2026-12-01T12:00:00Z,bid,{revenue}\n")
        row = cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]["rows"][0]
        assert row["events"] == 5, f"expected 5 acknowledged events, got {row}"
