"""Quoting, escapes, truncated files and timestamp properties."""

from datetime import datetime

import pyarrow as pa
import pyarrow.parquet
import pyarrow.parquet as pq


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
