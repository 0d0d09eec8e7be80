"""Quoting, escapes, truncated files and timestamp properties."""

import os
import subprocess
import time
from datetime import datetime

import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet
import pyarrow.parquet as pq
import pytest

from support.harness import Cluster


def test_csv_export_keeps_empty_string(cluster):
    """A CSV export keeps an empty string.

    Steps: load an event whose `coupon` is the empty string, export it as CSV, and load that file.
    """
    line = '{"user_id": "ana", "timestamp": "2026-11-02", "event_type": "click", "coupon": ""}\n'
    for name in ("ads", "copy"):
        cluster.run_command("dataset", "put", name, "coupon=string").check_returncode()
    cluster.run_command("load", "ads", cluster.write_file("events.ndjson", line * 2)).check_returncode()
    extension = "csv"
    content = cluster.request("GET", f"/v1/datasets/ads/export?format={extension}")[1]
    cluster.run_command("load", "copy", cluster.write_file(f"export.{extension}", content)).check_returncode()
    groups = [row["group"] for row in cluster.query("copy", {"type": "count", "breakdown": ["coupon"]})[1]["rows"]]
    assert groups == [[""]], f"the groups are {groups}"


@pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="A plain text file that was cut between two rows loads without an error"
)
def test_file_that_is_truncated_between_rows_is_refused(cluster):
    """A file that is truncated between rows is refused.

    Steps: load the first two lines of a CSV file of three.
    """
    last_row = b"ben,2026-11-01,click\n"
    content = b"user_id,timestamp,event_type\nana,2026-11-01,click\n" + last_row
    path = cluster.write_file("events.csv", "")
    path.write_bytes(content[: -len(last_row)])
    if cluster.run_command("load", "ads", path).returncode == 0:
        pytest.fail("the truncated file was loaded")


def test_half_surrogate_pair_is_replaced_or_named(cluster):
    """Half a surrogate pair is replaced or named.

    Steps: load an event whose `title` ends with the escape of U+D83D.
    """
    title = "hi \\ud83d"
    line = f'{{"user_id": "ana", "timestamp": "2026-11-02", "event_type": "click", "title": "{title}"}}\n'
    result = cluster.run_command("load", "ads", cluster.write_file("events.ndjson", line))
    assert result.returncode == 0 or 'column "title"' in result.stderr, result.stderr.strip()


def ingest_stream(cluster, chunks):
    process = subprocess.Popen(
        [cluster.binary_path, "ingest", "ads"],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.PIPE,
        bufsize=0,
        env={**os.environ, "USERSEQ_URL": ",".join(cluster.urls)},
    )
    try:
        for chunk in chunks:
            process.stdin.write(chunk.encode())
            time.sleep(1)
    except BrokenPipeError:
        pass
    stdout, stderr = process.communicate(timeout=60)
    print(f"exit {process.returncode}: {stdout.decode().strip()} {stderr.decode().strip()}")
    assert process.returncode == 0 or b"--quoting" in stderr, stderr


def test_stream_does_not_guess_its_quoting():
    r"""A stream does not guess its quoting.

    Steps: three rows without an `event_id` in PostgreSQL's text format (`COPY ... TO STDOUT`) have the titles `27"
    monitor`, `two\nlines` (an escaped line end) and `AC\\DC`. They are written to `userseq ingest` at once. Then the
    same bytes are sent again, as after a failure, with the rows a second apart.
    """
    lines = [
        "user_id\ttimestamp\tevent_type\ttitle\n",
        'ana\t2026-11-01T10:00:00Z\tview\t27" monitor\n',
        "ben\t2026-11-01T10:00:01Z\tview\ttwo\\nlines\n",
        "cat\t2026-11-01T10:00:02Z\tview\tAC\\\\DC\n",
    ]
    expected_titles = {'27" monitor', "two\nlines", "AC\\DC"}
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"title": "string"}})[0] == 200
        ingest_stream(cluster, ["".join(lines)])
        ingest_stream(cluster, lines)
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        rows = cluster.query("ads", {"type": "count", "breakdown": ["title"], "min_snapshot": snapshot})[1]["rows"]
        event_counts = {row["group"][0]: row["events"] for row in rows}
        assert set(event_counts) <= expected_titles and sum(event_counts.values()) <= 3, (
            f"3 rows gave the events {event_counts}"
        )


def test_midnight_timestamps_have_one_spelling_in_file():
    """Midnight timestamps have one spelling in a file."""
    timestamps = pd.date_range("2026-11-01 00:00", periods=200_000, freq="40ms")
    events = pd.DataFrame(
        {
            "user_id": np.arange(len(timestamps)) % 5000,
            "timestamp": timestamps,
            "event_type": "impression",
            "hour": timestamps.floor("h"),
        }
    )
    with Cluster() as cluster:
        events.to_parquet(cluster.directory / "day.parquet")
        process = cluster.run_command("load", "ads", cluster.directory / "day.parquet")
        assert process.returncode == 0, f"load failed: {process.stderr}"
        status, response = cluster.query("ads", {"type": "count", "breakdown": ["hour"]})
        assert status == 200, response
        event_counts = {row["group"][0]: row["events"] for row in response["rows"]}
        expected_counts = sorted(events.groupby("hour").size())
        assert sorted(event_counts.values()) == expected_counts, (
            f"events by hour are {event_counts}, expected groups of {expected_counts}"
        )


def test_parquet_property_in_repeated_hour_loads(cluster):
    """A Parquet property in a repeated hour loads.

    Steps: load an event of December 2026 whose `signed_up_at` is 2025-11-02 01:30, with `--timezone America/New_York`.
    """
    row = {
        "user_id": "ana",
        "timestamp": datetime.fromisoformat("2026-12-01 12:00"),
        "event_type": "view",
        "signed_up_at": datetime.fromisoformat("2025-11-02 01:30"),
    }
    path = cluster.directory / "night.parquet"
    pq.write_table(pa.Table.from_pylist([row]), path)
    result = cluster.run_command("load", "ads", path, "--timezone", "America/New_York")
    assert result.returncode == 0, result.stderr.strip()


def test_timezone_applies_to_timestamp_property(cluster):
    """`--timezone` applies to a timestamp property.

    Steps: load a Parquet file whose `timestamp` and `click_time` are both 10:00 without a zone, with `--timezone
    America/New_York`.
    """
    zone = "America/New_York"
    times = [datetime(2026, 11, 2, 10, tzinfo=None)]
    table = pa.table({"user_id": ["ana"], "timestamp": times, "event_type": ["install"], "click_time": times})
    pyarrow.parquet.write_table(table, cluster.directory / "events.parquet")
    cluster.run_command("load", "ads", cluster.directory / "events.parquet", "--timezone", zone).check_returncode()
    [row] = cluster.query("ads", {"type": "timeline", "user_id": "ana"})[1]["rows"]
    assert row["properties"]["click_time"] == row["timestamp"], f"one local time became two instants: {row}"
