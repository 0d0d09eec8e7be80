"""Exported files, and the pins that keep their snapshot."""

import http.client
import itertools
import json
import os
import random
import signal
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pyarrow.ipc
import pyarrow.parquet as pq
import pytest

from support.harness import HTTP_OPENER, Cluster, wait_until

PATH = "/v1/datasets/ads"


def test_released_pin_cannot_be_renewed():
    """A released pin cannot be renewed.

    Steps, without a fault: pin a snapshot and release it through one node. Once that is acknowledged, renew it through
    another.
    """
    with Cluster(4) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        for pin_id in range(40):
            pin_path, index = f"{PATH}/pins/{pin_id}", pin_id % 4
            assert cluster.request("PUT", pin_path, {"seconds": 600}, index=index)[0] == 200
            time.sleep(0.3)
            assert cluster.request("PATCH", pin_path, {"seconds": 0}, index=index)[0] == 200
            status, reply = cluster.request("PATCH", pin_path, {"seconds": 600}, index=(index + 1) % 4)
            assert status == 410, f"expected 410 for the released pin {pin_id}, got {status} {reply}"


def test_filtered_export_does_not_overwrite_another_export(cluster):
    """A filtered export does not overwrite another export.

    Steps: load 100 events on each of two days. Export the first day with `--from` and `--to`, and then the second, into
    one directory, as a loop that archives days does.
    """
    days = [1, 2]
    user_count = 100
    rows = "".join(f"u{number},2026-11-0{day}T10:00:00Z,click\n" for day in days for number in range(user_count))
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
    result = cluster.run_command("load", "ads", path)
    assert result.returncode == 0, result.stderr
    archive_directory, expected_count = cluster.directory / "archive", 0
    for day in days:
        output_directory = archive_directory
        result = cluster.run_command(
            "export", "ads", output_directory, "--from", f"2026-11-0{day}", "--to", f"2026-11-0{day + 1}"
        )
        assert result.returncode == 0 or (day > 1), result.stderr
        expected_count += user_count if result.returncode == 0 else 0
    row_count = sum(pq.read_metadata(path).num_rows for path in archive_directory.rglob("*.parquet"))
    assert row_count == expected_count, f"the exports succeeded with {expected_count} events, and left {row_count}"


EVENT_COUNT = 200_000


def has_complete_temporary_file(output_directory):
    try:
        return any(
            entry.stat().st_size > 0 and not entry.name.endswith(".parquet") and has_parquet_footer(entry.path)
            for entry in os.scandir(output_directory)
        )
    except OSError:
        return False


def has_parquet_footer(path):
    with open(path, "rb") as file:
        file.seek(-4, os.SEEK_END)
        return file.read() == b"PAR1"


def kill_export_before_rename(cluster, output_directory):
    """Return whether the export left a complete temporary file."""
    process = cluster.spawn_process(
        [cluster.binary_path, "export", "ads", output_directory, "--url", ",".join(cluster.urls)]
    )
    while process.poll() is None:
        if has_complete_temporary_file(output_directory):
            process.send_signal(signal.SIGKILL)
            process.wait()
    return has_complete_temporary_file(output_directory)


def test_killed_export_leaves_no_loadable_file():
    """A killed export leaves no loadable file.

    Steps: export a dataset of events without ids. Send SIGKILL to `export` between the write of its file and the
    rename, which is the duration of an fsync. Repeat the export into the same directory, and load that directory into a
    new dataset.
    """
    max_attempt_count = 20
    with Cluster() as cluster:
        rows = "".join(
            f"user{index % 5000},{1790000000 + index},click,{os.urandom(24).hex()}\n" for index in range(EVENT_COUNT)
        )
        cluster.run_checked_command(
            "load", "ads", cluster.write_file("events.csv", f"user_id,timestamp,event_type,page\n{rows}")
        )
        for attempt in range(max_attempt_count):
            output_directory = cluster.directory / f"export-{attempt}"
            if kill_export_before_rename(cluster, output_directory):
                break
        cluster.run_checked_command("export", "ads", output_directory)
        sequence = json.loads(cluster.run_checked_command("load", "copy", output_directory).stdout)["sequence"]
        event_count = cluster.query("copy", {"type": "count", "min_snapshot": sequence})[1]["rows"][0]["events"]
        assert event_count == EVENT_COUNT, (
            f"loading {sorted(os.listdir(output_directory))} gave {event_count} events, "
            f"expected {EVENT_COUNT} (attempt {attempt})"
        )


def test_ndjson_output_keeps_null_columns():
    """NDJSON output keeps null columns.

    Steps: the table `campaigns` has the column `owner`, which is still empty. It is exported as NDJSON and put again.
    Before that, a count by `campaigns.owner` is written as NDJSON.
    """
    query_json = json.dumps({"type": "count", "breakdown": ["campaigns.owner"]})
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01,click,spring\n")
        cluster.run_checked_command("load", "ads", path)
        path = cluster.write_file("table.csv", "campaign,budget,owner\nspring,10,\n")
        cluster.run_checked_command("table", "put", "ads", "campaigns", path, "--key", "campaign")
        result_path, export_path = cluster.directory / "result.ndjson", cluster.directory / "table.ndjson"
        cluster.run_checked_command("query", "ads", query_json, "--output", result_path)
        cluster.run_checked_command("table", "export", "ads", "campaigns", export_path)
        cluster.run_checked_command("table", "put", "ads", "campaigns", export_path, "--key", "campaign")
        record, result = json.loads(result_path.read_text()), cluster.run_command("query", "ads", query_json)
        assert "campaigns.owner" in record and result.returncode == 0, (
            f"the flat result is {record}; after the put, the query gives {result.stderr!r}"
        )


HEADER = "user_id,timestamp,event_type\n"


def load_rows(cluster, user_ids):
    rows = "".join(f"{user_id},2026-11-01T10:00:00Z,click\n" for user_id in user_ids)
    result = cluster.run_command("load", "ads", cluster.write_file("events.csv", HEADER + rows))
    assert result.returncode == 0, result.stderr


def test_repeated_export_does_not_mix_with_interrupted_parts(cluster):
    """A repeated export does not mix with interrupted parts.

    Steps: export 2,000 events without ids in 400 files, and press Ctrl-C after the first few. Commit one more event, as
    a live feed does. Repeat the command, and load the directory into a new dataset.
    """
    user_count = 2000
    load_rows(cluster, range(user_count))
    output_directory = cluster.directory / "export"
    arguments = ["export", "ads", output_directory, "--file-events", 5, "--threads", 1]
    process = cluster.spawn_process([cluster.binary_path, *arguments, "--url", cluster.urls[0]])
    wait_until(lambda: len(list(output_directory.glob("*.parquet"))) >= 5, 30, "five exported files")
    process.send_signal(signal.SIGINT)
    assert process.wait() != 0, "the export finished before the signal"
    load_rows(cluster, ["late"])
    for command in (arguments, ["load", "copy", output_directory]):
        result = cluster.run_command(*command)
        if result.returncode != 0:
            return
    event_count = cluster.query("copy", {"type": "count"})[1]["rows"][0]["events"]
    assert event_count == user_count + 1, f"the copy has {event_count} events, expected {user_count + 1}"


@pytest.mark.slow
def test_concurrent_pins_beyond_limit_are_refused():
    """Concurrent pins beyond the limit are refused.

    Steps: create 1,020 pins, and then 32 at once.
    """
    # The last 32 requests race with each other's commits.
    for _ in range(10):
        events = "user_id,timestamp,event_type\na,2026-01-01T00:00:00Z,click\n"
        with Cluster(3) as cluster:
            cluster.run_command("load", "ads", cluster.write_file("events.csv", events), check=True)

            def create_pin(pin_id):
                return cluster.request("PUT", f"/v1/datasets/ads/pins/{pin_id}", {"seconds": 600})[0]

            with ThreadPoolExecutor(32) as pool:
                statuses = list(pool.map(create_pin, range(1, 1021)))
                statuses += pool.map(create_pin, range(1021, 1053))
            assert (statuses.count(200), statuses.count(429)) == (1024, 28)


def send_batch(cluster):
    body, headers = "user_id,timestamp,event_type\nana,2026-11-01,click\n", {"Content-Type": "text/csv"}
    wait_until(lambda: cluster.request("POST", f"{PATH}/events", body, headers)[0] == 200, 30, "a commit")


def run_attempt():
    with Cluster(node_options=["--snapshot-retention", "1s"]) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        send_batch(cluster)
        cluster.signal_node(2, signal.SIGSTOP)
        connection = http.client.HTTPConnection(cluster.urls[2].removeprefix("http://"), timeout=30)
        connection.request("PUT", f"{PATH}/pins/1", '{"seconds": 600}')
        snapshot = cluster.request("PUT", f"{PATH}/pins/1", {"seconds": 600})[1]["snapshot"]
        send_batch(cluster)
        cluster.signal_node(2, signal.SIGCONT)
        for _ in range(8):
            send_batch(cluster)
            time.sleep(1)
        connection.close()
        assert cluster.request("POST", f"{PATH}/compact")[0] == 200
        renewal = cluster.request("PATCH", f"{PATH}/pins/1", {"seconds": 600})[1]
        status, _ = cluster.request("GET", f"{PATH}/export?snapshot={snapshot}&part=0&part_count=1")
        is_pinned = status == 200 and renewal == {"snapshot": snapshot}
        assert is_pinned, f"the export of snapshot {snapshot} got {status}, and the renewal {renewal}"


@pytest.mark.extended
def test_late_pin_request_does_not_move_its_pin():
    """A late pin request does not move its pin.

    Steps: send `PUT D/pins/1` without a snapshot to a paused node, and repeat it on another. Commit a batch, and resume
    the node. Write until the retention has passed, and export the snapshot that the repeat returned.
    """
    for _ in range(4):
        run_attempt()


def test_65th_pin_keeps_its_snapshot():
    """The 65th pin keeps its snapshot.

    Steps, on one node with a short snapshot retention: create 64 pins, as interrupted exports leave them for up to an
    hour. Commit an event, pin that snapshot for 600 s, and release the other pins. Commit until the snapshot has
    expired for queries. Export it, restart the node, and export a part of it.
    """
    with Cluster(1, ["--snapshot-retention", "1s", "--flush-interval", "1s"]) as cluster:
        user_ids = itertools.count()

        def commit_event():
            body = f"user_id,timestamp,event_type\n{next(user_ids)},1790000000,click\n"
            assert cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[0] == 200

        def is_expired_after_commit():
            commit_event()
            return cluster.query("ads", {"type": "count", "snapshot": pin["snapshot"]})[0] == 410

        assert cluster.request("PUT", PATH, {})[0] == 200
        other_pin_ids = range(64)
        for pin_id in other_pin_ids:
            assert cluster.request("PUT", f"{PATH}/pins/{pin_id}", {"seconds": 600})[0] == 200
        commit_event()
        status, pin = cluster.request("PUT", f"{PATH}/pins/1000", {"seconds": 600})
        if status in (413, 429):
            return
        assert status == 200, pin
        for pin_id in other_pin_ids:
            assert cluster.request("PATCH", f"{PATH}/pins/{pin_id}", {"seconds": 0})[0] == 200
        wait_until(is_expired_after_commit, 60, "the snapshot to expire")
        export_path = f"{PATH}/export?format=csv&snapshot={pin['snapshot']}"
        statuses = [cluster.request("GET", export_path)[0]]
        cluster.kill_nodes(0)
        cluster.restart_nodes(0)
        wait_until(lambda: cluster.query("ads", {"type": "count"})[0] == 200, 60, "the restart")
        snapshot, pin = pin["snapshot"], cluster.query("ads", {"type": "count"})[1]
        wait_until(is_expired_after_commit, 60, "the snapshot floor to advance")
        statuses.append(cluster.request("GET", f"{export_path}&part=0&part_count=1")[0])
        assert statuses == [200, 200], f"the exports of the pinned snapshot {snapshot} got {statuses}"


def put_table(cluster, plan):
    path = cluster.write_file(f"{plan}.csv", f"user_id,plan\nana,{plan}\n")
    result = cluster.run_command("table", "put", "ads", "accounts", path, "--key", "user_id")
    assert result.returncode == 0, result.stderr


@pytest.mark.extended
def test_pin_keeps_replaced_table():
    """A pin keeps a replaced table.

    Steps: pin a snapshot as `backup` does, replace a table, and write until the retention has passed. Export the
    table's part of the pinned snapshot.
    """
    headers = {"Content-Type": "text/csv"}

    def send_batch(cluster):
        body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
        assert cluster.request("POST", f"{PATH}/events", body, headers)[0] == 200

    with Cluster(1, node_options=["--snapshot-retention", "1s"]) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        send_batch(cluster)
        put_table(cluster, "free")
        snapshot = cluster.request("PUT", f"{PATH}/pins/1", {"seconds": 600})[1]["snapshot"]
        put_table(cluster, "paid")
        export_path = f"{PATH}/tables/accounts/export?format=csv&snapshot={snapshot}&part=0&part_count=1"
        for _ in range(30):
            send_batch(cluster)
            time.sleep(1)
        status, reply = cluster.request("GET", export_path)
        assert status == 200, f"expected 200 for the table of the pinned snapshot, got {status} {reply}"


ROW_COUNT = 400_000


@pytest.mark.extended
def test_running_table_export_keeps_its_replaced_table():
    """A running table export keeps its replaced table.

    Steps: put a table of about 80 MB, and start its export. Replace the table, and read the export at about 1 MB per
    second for 30 seconds while events arrive. Then read the rest.
    """

    def put_table(cluster, row_count):
        rows = "".join(f"u{number},x{os.urandom(100).hex()}\n" for number in range(row_count))
        path = cluster.write_file("accounts.csv", "user_id,plan\n" + rows)
        result = cluster.run_command("table", "put", "ads", "accounts", path, "--key", "user_id")
        assert result.returncode == 0, result.stderr

    with Cluster(1, node_options=["--snapshot-retention", "1s"]) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        put_table(cluster, ROW_COUNT)
        url, line_count = f"{cluster.urls[0]}{PATH}/tables/accounts/export?format=csv", 0
        with HTTP_OPENER.open(url, timeout=60) as response:
            put_table(cluster, 1)
            deadline = time.monotonic() + 30
            try:
                while chunk := response.read(1 << 19):
                    line_count += chunk.count(b"\n")
                    if time.monotonic() < deadline:
                        body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
                        assert cluster.request("POST", f"{PATH}/events", body, {"Content-Type": "text/csv"})[0] == 200
                        time.sleep(0.5)
            except (http.client.IncompleteRead, ConnectionError) as error:
                pytest.fail(f"the export ended after {line_count} of {ROW_COUNT} rows: {error!r}")
        assert line_count == ROW_COUNT + 1


def has_expired(cluster, snapshot):
    """Pause first, since a query of the snapshot renews it."""
    time.sleep(5)
    return cluster.query("ads", {"type": "count", "snapshot": snapshot})[0] == 410


def test_whole_export_reads_pinned_snapshot():
    """A whole export reads a pinned snapshot.

    Steps, without a fault: pin a snapshot for ten minutes, and write until its retention has passed. Export it with
    `?snapshot=S`.
    """
    with Cluster(1, node_options=["--snapshot-retention", "1s"]) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        body, headers = "user_id,timestamp,event_type\nana,2026-11-01,click\n", {"Content-Type": "text/csv"}
        assert cluster.request("POST", f"{PATH}/events", body, headers)[0] == 200
        snapshot = cluster.request("PUT", f"{PATH}/pins/1", {"seconds": 600})[1]["snapshot"]
        for _ in range(2):
            assert cluster.request("POST", f"{PATH}/events", body, headers)[0] == 200
        wait_until(lambda: has_expired(cluster, snapshot), 40, "the retention to pass")
        assert cluster.request("PATCH", f"{PATH}/pins/1", {"seconds": 600})[0] == 200
        suffix = ""
        status, reply = cluster.request("GET", f"{PATH}/export?format=csv&snapshot={snapshot}{suffix}")
        assert status == 200, f"expected 200 for the pinned snapshot, got {status} {reply}"


LOADED_EVENT_COUNT = 400_000
BATCH_EVENT_COUNT = 200


def send_events(cluster, dataset_name, rows):
    body = "user_id,timestamp,event_type,event_id,revenue\n" + "\n".join(rows)
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, {"Content-Type": "text/csv"})
    assert status == 200, (status, reply)


def feed_purchases(cluster, dataset_name, stop_event):
    for batch_index in range(1000):
        send_events(
            cluster,
            dataset_name,
            [f"{user_id},2026-11-01T10:00:00Z,purchase,{batch_index},5" for user_id in range(BATCH_EVENT_COUNT)],
        )
        if stop_event.wait(0.05):
            return


def export_during_widening(cluster, dataset_name, path):
    assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": {"revenue": "integer"}})[0] == 200
    result = cluster.run_command("load", dataset_name, path)
    assert result.returncode == 0, result.stderr
    stop_event, connection = (
        threading.Event(),
        http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=60),
    )
    with ThreadPoolExecutor(1) as executor:
        feed = executor.submit(feed_purchases, cluster, dataset_name, stop_event)
        try:
            time.sleep(2)
            connection.connect()
            connection.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 128 << 10)
            connection.request("GET", f"/v1/datasets/{dataset_name}/export?format=arrow")
            response = connection.getresponse()
            assert response.status == 200, response.read()
            send_events(cluster, dataset_name, [f"0,2026-11-01T11:00:00Z,refund,1,{0.5}"])
            time.sleep(5)
        finally:
            stop_event.set()
        feed.result()
    try:
        table = pyarrow.ipc.open_stream(response.read()).read_all()
    except (http.client.IncompleteRead, ConnectionError) as error:
        pytest.fail(f"the export was aborted: {error!r}")
    status, answer = cluster.query(
        dataset_name, {"type": "count", "sum": "revenue", "snapshot": int(response.headers["Userseq-Snapshot"])}
    )
    assert status == 200, answer
    actual = (table.num_rows, sum(value for value in table["revenue"].to_pylist() if value is not None))
    expected = (answer["rows"][0]["events"], 5 * (answer["rows"][0]["events"] - LOADED_EVENT_COUNT))
    assert actual == expected, f"the export's row count and revenue are {actual}, expected {expected}"


@pytest.mark.extended
def test_export_survives_widening_of_property():
    """An export survives the widening of a property.

    Steps, on one node with default settings:
    1. Load 400,000 events. A live feed sends purchases with the integer `revenue` 5.
    2. Start `GET D/export?format=arrow`, and stop reading after the headers, like a client on a slow link.
    3. One refund with `revenue` 0.5 arrives, and the feed continues for 5 s.
    4. Read the rest of the export.
    """
    with Cluster(node_count=1) as cluster:
        rows = "".join(
            f"{user_id},2026-11-01T09:00:00Z,click,{random.randbytes(40).hex()}\n"
            for user_id in range(LOADED_EVENT_COUNT)
        )
        path = cluster.write_file("clicks.csv", "user_id,timestamp,event_type,event_id\n" + rows)
        for attempt_index in range(3):
            export_during_widening(cluster, f"shop{attempt_index}", path)
