"""`--timezone` does not move an INT96 timestamp of Spark that is the value of a map."""

from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

TIME = datetime(2026, 11, 2, 10, tzinfo=UTC)
TIME_TYPE = pa.timestamp("us", "UTC")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_timezone_does_not_shift_map_value(cluster, has_trigger):
    """Steps: load a Spark file with `--timezone`. The property `times.signup` is in a map as the trigger, or in a struct."""
    times_type = pa.map_(pa.string(), TIME_TYPE) if has_trigger else pa.struct({"signup": TIME_TYPE})
    columns = {"user_id": ["ana"], "timestamp": [TIME], "event_type": ["click"]}
    table = pa.table({**columns, "times": pa.array([[("signup", TIME)]], times_type)})
    path = cluster.directory / "spark.parquet"
    with pq.ParquetWriter(path, table.schema, use_deprecated_int96_timestamps=True, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"org.apache.spark.sql.parquet.row.metadata": "{}"})
    cluster.run_checked_command("load", "ads", path, "--timezone", "Europe/Berlin")
    [row] = cluster.query("ads", {"type": "count", "breakdown": ["times.signup"]})[1]["rows"]
    if "2026-11-02T10:00:00Z" not in str(row["group"]):
        pytest.fail(f"expected 2026-11-02T10:00:00Z, actual {row['group']}")
