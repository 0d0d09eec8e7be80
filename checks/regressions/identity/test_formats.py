"""The same events in two formats count once."""

import csv
import json
from datetime import UTC, datetime

import numpy as np
import pandas as pd
import pyarrow
import pyarrow.parquet
import userseq

from support.harness import Cluster


def test_empty_and_padded_strings_count_once_across_formats(cluster):
    """Empty and padded strings count once across formats.

    Steps: send three live events without ids, whose `keyword` is "", "shoes " and "boots". Write the same rows with
    Python's `csv` module, which writes them as pandas does, and load that file.
    """
    keywords = ["", "shoes ", "boots"]
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"keyword": "string"}})[0] == 200
    events = [
        {"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click", "keyword": keyword}
        for index, keyword in enumerate(keywords)
    ]
    body, headers = "\n".join(map(json.dumps, events)), {"Content-Type": "application/x-ndjson"}
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
    assert status == 200, reply
    path = cluster.directory / "nightly.csv"
    with path.open("w", newline="") as file:
        csv.writer(file).writerows([events[0].keys(), *(event.values() for event in events)])
    result = cluster.run_command("load", "ads", path)
    assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
    query = {"type": "count", "breakdown": ["keyword"], "min_snapshot": reply["sequence"]}
    counts = {row["group"][0]: row["events"] for row in cluster.query("ads", query)[1]["rows"]}
    assert sum(counts.values()) == len(events), f"{len(events)} clicks count as {counts}"


def test_float_with_two_shortest_spellings_counts_once_across_formats():
    """A float with two shortest spellings counts once across formats."""
    events = pd.DataFrame(
        {
            "user_id": ["ana"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "impression",
            "bid": np.array([18.1015625], dtype="float32"),
        }
    )
    with Cluster() as cluster:
        events.to_parquet(cluster.directory / "day.parquet")
        events.to_csv(cluster.directory / "day.csv", index=False)
        for file_name in ("day.parquet", "day.csv"):
            cluster.run_command("load", "ads", cluster.directory / file_name, "--key", "bid").check_returncode()
        status, response = cluster.query("ads", {"type": "count", "breakdown": ["bid"]})
        assert status == 200, response
        event_count = sum(row["events"] for row in response["rows"])
        assert event_count == 1, f"the dataset has {event_count} events, expected 1: {response['rows']}"


def test_fractional_epoch_with_id_counts_once_across_formats(cluster):
    """A fractional epoch with an id counts once across formats.

    Steps: send live events with ids and epoch seconds such as 1793527200.1234567. Load the same events from a file that
    has exactly those instants in RFC 3339, such as 2026-11-01T10:00:00.1234567Z.
    """
    digits = range(10)
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    body = "\n".join(
        f'{{"user_id": "ana", "timestamp": 179352720{digit}.123456{digit}, "event_type": "buy", "event_id": {digit}}}'
        for digit in digits
    )
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "application/x-ndjson"})
    assert status == 200, reply
    rows = "".join(f"ana,2026-11-01T10:00:0{digit}.123456{digit}Z,buy,{digit}\n" for digit in digits)
    path = cluster.write_file("nightly.csv", f"user_id,timestamp,event_type,event_id\n{rows}")
    result = cluster.run_command("load", "ads", path)
    assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
    event_count = cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[1]["rows"][0]["events"]
    assert event_count == len(digits), f"{len(digits)} purchases count as {event_count}"


def test_fractional_epoch_without_id_counts_once_across_formats(cluster):
    """A fractional epoch without an id counts once across formats.

    Steps: write an event at 1793527200.1234567, and then at 2026-11-01T10:00:00.1234567Z: with `ingest` and then `load`
    without an id, and with `load` and then `ingest` with one.
    """
    fraction = ".1234567"
    timestamps = [f"1793527200{fraction}", f"2026-11-01T10:00:00{fraction}Z"]
    header = "user_id,timestamp,event_type,event_id\n"
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
    for event_type, event_id, commands in [("buy", "e7", ["load", "ingest"]), ("view", "", ["ingest", "load"])]:
        for command, timestamp in zip(commands, timestamps, strict=True):
            path = cluster.write_file("events.csv", f"{header}ana,{timestamp},{event_type},{event_id}\n")
            result = cluster.run_command(command, "ads", path)
            assert result.returncode == 0 or "--replace-from" in result.stderr, result.stderr
    rows = cluster.query("ads", {"type": "count", "breakdown": ["event_type"]})[1]["rows"]
    counts = {row["group"][0]: row["events"] for row in rows}
    assert counts == {"buy": 1, "view": 1}, f"one event of each type counts as {counts}"


def test_live_empty_string_does_not_duplicate_csv_row(cluster):
    """A live empty string does not duplicate a CSV row.

    Steps: load a CSV row whose `keyword` is empty. Send the same event as JSON, with the keyword "".
    """
    assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"keyword": "string"}})[0] == 200
    path = cluster.write_file("nightly.csv", "user_id,timestamp,event_type,keyword\nana,1793527200,click,\n")
    cluster.run_command("load", "ads", path).check_returncode()
    keyword = ""
    event = {"user_id": "ana", "timestamp": 1793527200, "event_type": "click", "keyword": keyword}
    headers = {"Content-Type": "application/x-ndjson"}
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", json.dumps(event), headers)
    assert status in (200, 409), reply
    [row] = cluster.query("ads", {"type": "count", "min_snapshot": reply.get("sequence", 0)})[1]["rows"]
    assert row["events"] == 1, f"one click counts as {row['events']}"


def test_live_batch_of_midnights_counts_once():
    """A live batch of midnights counts once."""
    timestamps = pd.date_range("2026-11-01 00:10", periods=48, freq="30min")
    hours = timestamps.floor("h").tz_localize(None)
    events = pd.DataFrame({"user_id": "ana", "timestamp": timestamps, "event_type": "impression", "hour": hours})
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.put_dataset("ads", {"hour": "string"})
        for _, batch in events.groupby("hour"):
            client.ingest("ads", batch.reset_index(drop=True))
        cluster.run_checked_command("dataset", "put", "ads", "--key", "hour")
        client.load("ads", events)
        event_count = client.query("ads", userseq.Count()).rows[0]["events"]
        assert event_count == len(events), f"the dataset has {event_count} events, expected {len(events)}"


def test_event_ids_in_parquet_range_index_count_once(cluster):
    """Event ids in a Parquet range index count once.

    Steps: send the events 101, 102 and 103 live. Write them with `frame.set_index("event_id").to_parquet(path)`, and
    load the file.
    """
    event_ids = [101, 102, 103]
    frame = pd.DataFrame({"event_id": event_ids, "user_id": "ana", "timestamp": "2026-11-01", "event_type": "click"})
    assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
    cluster.run_command("ingest", "ads", input=frame.to_csv(index=False), check=True)
    path = cluster.directory / "events.parquet"
    frame.set_index("event_id").to_parquet(path)
    cluster.run_command("load", "ads", path)
    event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
    assert event_count == len(event_ids), f"expected {len(event_ids)} events, got {event_count}"


TIMESTAMP = "2026-02-01T09:00:00Z"


def write_parquet(cluster, name, due):
    table = pyarrow.table({"user_id": ["ana"], "timestamp": [TIMESTAMP], "event_type": ["order"], "due": [due]})
    pyarrow.parquet.write_table(table, cluster.directory / name)
    return cluster.directory / name


def write_csv(cluster, name, due):
    return cluster.write_file(name, f"user_id,timestamp,event_type,due\nana,{TIMESTAMP},order,{due}\n")


def test_times_in_parquet_strings_count_once_across_formats(cluster):
    """Times in Parquet strings count once across formats.

    Steps: load a Parquet file whose property `due` is a timestamp, without an `event_id`. Then load the same row with
    `due` as text: as the Parquet string `2026-03-13 10:00:00` (a cast to string), and, into another dataset, as the CSV
    field `3/13/2026 10:00` (a spreadsheet).
    """
    first_path = write_parquet(cluster, "first.parquet", datetime(2026, 3, 13, 10, tzinfo=UTC))
    paths = {
        "parquet_string": write_parquet(cluster, "second.parquet", "2026-03-13 10:00:00"),
        "spreadsheet": write_csv(cluster, "second.csv", "3/13/2026 10:00"),
    }
    event_counts = {}
    for dataset, path in paths.items():
        assert cluster.run_command("load", dataset, first_path).returncode == 0
        cluster.run_command("load", dataset, path)
        event_counts[dataset] = cluster.query(dataset, {"type": "count"})[1]["rows"][0]["events"]
    assert set(event_counts.values()) == {1}, f"one event is stored as {event_counts}"


def test_time_in_repeated_hour_counts_once_across_formats(cluster):
    """A time in a repeated hour counts once across formats.

    Steps: with --timezone America/New_York, load one row without an id as Parquet, with `ordered_at` as a timestamp
    without a zone. Then load the same row as CSV.
    """
    counts = []
    for name, text in [("repeated", "2026-11-01 01:30"), ("skipped", "2026-03-08 02:30")]:
        local_time = datetime.fromisoformat(text)
        row = {"user_id": "ana", "timestamp": "2026-11-02T10:00:00Z", "event_type": "buy", "ordered_at": local_time}
        parquet_path = cluster.directory / f"{name}.parquet"
        pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), parquet_path)
        csv_path = cluster.write_file(f"{name}.csv", f"{','.join(row)}\n{','.join(map(str, row.values()))}\n")
        for path in (parquet_path, csv_path):
            result = cluster.run_command("load", name, path, "--timezone", "America/New_York")
            assert result.returncode == 0 or "--append" in result.stderr, result.stderr
        counts.append(cluster.query(name, {"type": "count"})[1]["rows"][0]["events"])
    assert counts == [1, 1], f"one event in each of two datasets counts as {counts}"


def test_timestamp_property_counts_once_across_formats():
    """A timestamp property counts once across formats."""
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben"],
            "timestamp": pd.Timestamp("2026-11-01 10:00Z"),
            "event_type": "click",
            "cost": [0.25, 1.5],
        }
    )
    events["installed_at"] = pd.Timestamp("2026-10-30 08:00Z")
    with Cluster() as cluster:
        events.to_parquet(cluster.directory / "day.parquet")
        events.to_csv(cluster.directory / "day.csv", index=False)
        cluster.run_command("load", "ads", cluster.directory / "day.parquet").check_returncode()
        cluster.run_command("load", "ads", cluster.directory / "day.csv")
        status, response = cluster.query("ads", {"type": "count"})
        assert status == 200, response
        event_count = response["rows"][0]["events"]
        assert event_count == 2, f"the dataset has {event_count} events, expected 2"
