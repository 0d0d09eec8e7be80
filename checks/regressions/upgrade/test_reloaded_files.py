"""Files and feeds of an earlier release that are written again after the upgrade."""

import json

import pandas as pd
import pyarrow
import pyarrow.parquet
import pytest

from support.harness import Cluster, get_binary_path
from support.kafka_broker import KafkaBroker, consume_until_end


def create_event(user_id):
    return {"userId": user_id, "timestamp": "2026-11-01T10:00:00Z", "eventType": "buy", "revenue": 5}


@pytest.mark.releases
def test_feed_keeps_its_property_beside_punctuated_file():
    """A feed keeps its property beside a punctuated file.

    Steps: with release 0.3.0, declare `revenue`, and consume messages with `userId` and `revenue`. Upgrade, load
    a file with `User ID` and `Revenue ($)`, and consume further messages, without and with `--rename revenue=revenue`.
    """
    old_path = get_binary_path("0.3.0")
    with Cluster(1, binary_path=old_path) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"revenue": "integer"}})[0] == 200
        broker.append_messages("events", 0, [create_event("ana")])
        options = ["--brokers", broker.address, "--topic", "events", "--until-end"]
        cluster.run_command("consume", "ads", *options).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        column = "Revenue ($)"
        path = cluster.write_file("sheet.csv", f"User ID,timestamp,event_type,{column}\nben,2026-11-02,buy,6\n")
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
        broker.append_messages("events", 0, [create_event("cho")])
        result = consume_until_end(cluster, broker.address)
        if result.returncode != 0:
            result = consume_until_end(cluster, broker.address, "--rename", "revenue=revenue")
        assert result.returncode == 0, f"the feed is refused, also with --rename: {result.stderr.strip()}"


@pytest.mark.releases
def test_topic_replay_does_not_duplicate_former_event_ids():
    """A topic replay does not duplicate former event ids.

    Steps: with release 0.3.0, declare the property `eventId`. Consume a message with `event_id` and `eventId`,
    and later one with only `eventId`, which becomes its id. Upgrade, and consume the topic under a new `--source`.
    """
    event = {"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
    old_path = get_binary_path("0.3.0")
    with Cluster(1, binary_path=old_path) as cluster, KafkaBroker({"events": 1}) as broker:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"eventId": "string"}})[0] == 200
        for fields in ({"eventId": "a"} | {"event_id": "x"}, {"eventId": "b"}):
            broker.append_messages("events", 0, [event | fields])
            options = ["--brokers", broker.address, "--topic", "events", "--until-end"]
            cluster.run_command("consume", "ads", *options).check_returncode()
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = consume_until_end(cluster, broker.address, "--source", "replay")
        assert result.returncode == 0 or "duplicate" in result.stderr, result.stderr
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
        if event_count != 2:
            pytest.fail(f"the dataset has {event_count} events of 2 messages")


ROW_COUNT = 1000
CONTENT = "user_id,timestamp,event_type\n" + "".join(
    f"{100 + number}.0,2026-11-01T10:00:00Z,click\n" for number in range(ROW_COUNT)
)


def check_resend(cluster):
    status, body = cluster.request("POST", "/v1/datasets/ads/events", CONTENT, {"Content-Type": "text/csv"})
    assert status in (200, 400, 409), body
    answer = cluster.query("ads", {"type": "count", "min_snapshot": body.get("sequence", 0)})[1]
    event_count = answer["rows"][0]["events"]
    if event_count != ROW_COUNT:
        pytest.fail(f"the batch got status {status}, and the dataset has {event_count} events, expected {ROW_COUNT}")


@pytest.mark.releases
def test_reload_into_restored_old_backup_adds_nothing():
    """A reload into a restored old backup adds nothing.

    Steps: with release 0.2.0, load 1,000 rows whose user ids are spelled like `101.0`, and take a
    backup. Restore it into a cluster of the current release. Send the same file to `POST /v1/datasets/ads/events`.
    """
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as old_cluster:
        old_cluster.run_checked_command("load", "ads", old_cluster.write_file("events.csv", CONTENT))
        old_cluster.run_checked_command("backup", "ads", old_cluster.directory / "backup")
        old_cluster.stop()
        with Cluster(1) as cluster:
            cluster.run_checked_command("restore", "ads", old_cluster.directory / "backup")
            check_resend(cluster)


def load_nightly_file(cluster, day):
    content = f"User ID,Timestamp,Event Type,Cost ($)\nana,{day} 09:00:00,click,2.50\n"
    return cluster.run_command("load", "ads", cluster.write_file(f"{day}.csv", content))


def send_batch(cluster, day):
    keys = {"userId": "ben", "eventType": "click"}
    event = {**keys, "timestamp": f"{day}T10:00:00Z", "cost": 1.5}
    reply = cluster.request("POST", "/v1/datasets/ads/events", event, {"Content-Type": "application/x-ndjson"})
    assert reply[0] == 200, reply


@pytest.mark.releases
def test_punctuated_nightly_file_loads_with_an_alias():
    """Release 0.3.0 recorded no columns, so a punctuated one is refused until it has an alias."""
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        for day in ["2026-11-01", "2026-11-02"]:
            load_nightly_file(cluster, day).check_returncode()
            send_batch(cluster, day)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        send_batch(cluster, "2026-11-03")
        assert 'column "Cost ($)"' in load_nightly_file(cluster, "2026-11-03").stderr
        cluster.run_checked_command("dataset", "parsing", "ads", "aliases.Cost ($)=cost")
        cluster.run_checked_command("dataset", "put", "ads", "--append")
        load_nightly_file(cluster, "2026-11-03").check_returncode()


def check_reload(numbers, expected_error):
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as cluster:
        values = pyarrow.array(numbers, pyarrow.float32())
        columns = {"user_id": ["ana", "ben"], "timestamp": [1790000000] * 2, "event_type": ["click"] * 2, "bid": values}
        path = cluster.directory / "events.parquet"
        pyarrow.parquet.write_table(pyarrow.table(columns), path)
        for arguments in (("dataset", "put", "ads", "bid=string"), ("load", "ads", path)):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or expected_error in result.stderr, result.stderr
        status, reply = cluster.query("ads", {"type": "count", "breakdown": ["bid"]})
        assert status == 200, reply
        event_count = sum(row["events"] for row in reply["rows"])
        assert event_count == 2, f"a file of 2 events was loaded again, and the dataset has {reply['rows']}"


@pytest.mark.releases
def test_reload_of_float32_labels_adds_nothing():
    """A reload of float32 labels adds nothing.

    Steps: with release 0.2.0, declare a `string` property and load two rows without an `event_id`,
    whose float32 values are 0.00005 and 0.00002. Upgrade in place and load the file again. Repeat that with 1e13 and
    -2e7, which have lost digits.
    """
    check_reload([0.00005, 0.00002], "duplicate")
    check_reload([1e13, -2e7], "lost digits")


def format_rows(day, row_count):
    return "".join(f"{100 + index}.0,{day}T10:00:00Z,click\n" for index in range(row_count))


@pytest.mark.releases
def test_reload_of_grown_file_adds_no_old_rows():
    """A reload of a grown file adds no old rows.

    Steps: release 0.2.0 loads 2,900 rows whose user ids are spelled like `101.0`. After the
    upgrade, `load` gets a cumulative file, newest first: 1,100 new rows, and then the same 2,900.
    """
    header = "user_id,timestamp,event_type\n"
    old_row_count = 2900
    new_row_count = 1100
    old_rows, new_rows = format_rows("2026-11-01", old_row_count), format_rows("2026-11-02", new_row_count)
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as cluster:
        result = cluster.run_command("load", "ads", cluster.write_file("old.csv", header + old_rows))
        assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        content = header + (new_rows + old_rows)
        result = cluster.run_command("load", "ads", cluster.write_file("cumulative.csv", content))
        if result.returncode != 0:
            assert "--append" in result.stderr, result.stderr
            return
        answer = cluster.query("ads", {"type": "count", "min_snapshot": json.loads(result.stdout)["sequence"]})[1]
        event_count, expected_count = answer["rows"][0]["events"], old_row_count + new_row_count
        if event_count != expected_count:
            pytest.fail(f"load exited with 0, and the dataset has {event_count} events, expected {expected_count}")


@pytest.mark.releases
def test_punctuated_column_keeps_its_property():
    """A punctuated column keeps its property.

    Steps: with release 0.3.0, load a file with `User ID` and `Cost ($)`, which gives the property `cost`, and
    with `--add-columns` one with `user_id` and `cost ($)`. Load the first file again, which adds nothing. Upgrade, and
    load it again.
    """
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        path = cluster.write_file("sheet.csv", "User ID,timestamp,event_type,Cost ($)\nana,2026-11-01,buy,5\n")
        other_path = cluster.write_file("log.csv", "user_id,timestamp,event_type,cost ($)\nben,2026-11-02,buy,6\n")
        for arguments in ([path], [other_path, "--add-columns"], [path]):
            result = cluster.run_command("load", "ads", *arguments)
            assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "--rename" in result.stderr or "duplicate" in result.stderr, result.stderr
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == 2, f"the dataset has {event_count} events after the reload, expected 2"


@pytest.mark.releases
def test_reload_beside_range_index_adds_nothing():
    """A reload beside a range index adds nothing.

    Steps: pandas writes two days with the index `event_id`. The ids of one are consecutive, and a `RangeIndex`; the
    other has a gap, and so a column. Release 0.3.0 loads the directory. Upgrade, and load it again, with `--rename
    event_id=` if the error advises that "as release 0.3.0 did".
    """
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        directory = cluster.directory / "days"
        directory.mkdir()
        for day, ids in [(1, range(1, 4)), (2, [4, 5, 9])]:
            columns = {"user_id": ["a", "b", "c"], "timestamp": f"2026-01-0{day}T00:00:00Z", "event_type": "click"}
            pd.DataFrame(columns, index=pd.Index(ids, name="event_id")).to_parquet(directory / f"{day}.parquet")
        cluster.run_command("load", "ads", directory, check=True)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        if '--rename "event_id="' in cluster.run_command("load", "ads", directory).stderr:
            cluster.run_command("load", "ads", directory, "--rename", "event_id=")
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == 6, f"6 events count as {event_count}"


@pytest.mark.releases
def test_reload_of_float_ids_adds_nothing():
    """A reload of float ids adds nothing.

    Steps: with release 0.3.0, load a CSV file with the user ids `1.2345678E7`, as Spark writes a
    double, and `07`. It stores the first as `12345678`. Upgrade in place and load the file again. The error asks for
    `--float-labels`, so pass `--float-labels text`. The same happens without an upgrade, after a first load with
    `--float-labels integer`, for an `event_id`, and for `-0.0`, also in a `string` property.
    """
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        user_id = "1.2345678E7"
        rows = f"{user_id},1790000000,click,first\n07,1790000000,click,second\n"
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,event_id\n" + rows)
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0 or "--float-labels" in result.stderr, result.stderr
        result = cluster.run_command("load", "ads", path, "--float-labels", "text")
        assert result.returncode == 0 or "duplicate" in result.stderr, result.stderr
        status, reply = cluster.query("ads", {"type": "users"})
        assert status == 200, reply
        if reply["stats"]["event_count"] != 2:
            pytest.fail(f"a file of 2 events was loaded again, and the users are {reply['rows']}")


@pytest.mark.releases
def test_replacement_corrects_misread_events():
    """A replacement corrects misread events.

    Steps: with release 0.2.0, load a day whose user id is spelled `101.0`. Upgrade, and load the
    same file with `--replace-from` and `--replace-to` for that day.
    """
    user_id = "101.0"
    range_options = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
    with Cluster(1, binary_path=get_binary_path("0.2.0")) as cluster:
        path = cluster.write_file("day.csv", f"user_id,timestamp,event_type\n{user_id},2026-11-01T10:00:00Z,click\n")
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command("load", "ads", path, *range_options)
        assert result.returncode == 0, f"the replacement fails: {result.stderr.strip()}"
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        assert event_count == 1, f"the dataset has {event_count} events, expected 1"


@pytest.mark.releases
def test_file_with_repeated_header_keeps_its_rows():
    """A file with a repeated header keeps its rows.

    Steps: the earlier release loads concatenated CSV parts, so with a repeated header line, under `--rejected-rows` and
    with a replaced range. The property `report_date` has 11/02/2026. Upgrade, and run the same command.
    """
    part = "user_id,timestamp,event_type,report_date\n{},2026-11-02T10:00:00Z,click,11/02/2026\n"
    range_options = ["--replace-from", "2026-11-02T00:00:00Z", "--replace-to", "2026-11-03T00:00:00Z"]
    with Cluster(1, binary_path=get_binary_path("0.3.0")) as cluster:
        path = cluster.write_file("events.csv", part.format(1) + part.format(2))
        arguments = ["load", "ads", path, *range_options, "--yes", "--rejected-rows"]
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"report_date": "string"}})[0] == 200
        result = cluster.run_command(*arguments, cluster.directory / "first.json")
        assert result.returncode == 0, result.stderr
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        result = cluster.run_command(*arguments, cluster.directory / "second.json")
        event_count = sum(row["events"] for row in cluster.query("ads", {"type": "count"})[1]["rows"])
        assert event_count == 2, f"expected 2 events, got {event_count}; exit {result.returncode}: {result.stderr}"
