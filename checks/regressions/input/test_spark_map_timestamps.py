"""`--timezone` does not move an INT96 timestamp of Spark in a map or a key-value list."""

from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

TIME = datetime(2026, 11, 2, 10, tzinfo=UTC)
TIME_TYPE = pa.timestamp("us", "UTC")


def write_spark_file(cluster, columns):
    table = pa.table({"user_id": ["ana"], "event_type": ["click"], **columns})
    path = cluster.directory / "spark.parquet"
    with pq.ParquetWriter(path, table.schema, use_deprecated_int96_timestamps=True, store_schema=False) as writer:
        writer.write_table(table)
        writer.add_key_value_metadata({"org.apache.spark.sql.parquet.row.metadata": "{}"})
    return path


@pytest.mark.parametrize("has_trigger", [True, False])
def test_timezone_does_not_shift_map_value(cluster, has_trigger):
    """Steps: load a Spark file with `--timezone`. The property `times.signup` is in a map as the trigger, or in a struct."""
    times_type = pa.map_(pa.string(), TIME_TYPE) if has_trigger else pa.struct({"signup": TIME_TYPE})
    path = write_spark_file(cluster, {"timestamp": [TIME], "times": pa.array([[("signup", TIME)]], times_type)})
    cluster.run_checked_command("load", "ads", path, "--timezone", "Europe/Berlin")
    [row] = cluster.query("ads", {"type": "count", "breakdown": ["times.signup"]})[1]["rows"]
    if "2026-11-02T10:00:00Z" not in str(row["group"]):
        pytest.fail(f"expected 2026-11-02T10:00:00Z, actual {row['group']}")


@pytest.mark.parametrize(
    ("time", "expected_text"),
    [
        (TIME, "2026-11-02T10:00:00Z"),
        (TIME.replace(hour=0), "2026-11-02"),
        (TIME.replace(year=9999), "9999-11-02T10:00:00Z"),
    ],
)
def test_nesting_does_not_change_timestamp(cluster, time, expected_text):
    time_map, time_struct = pa.map_(pa.string(), TIME_TYPE), pa.struct({"b": TIME_TYPE, "label": pa.string()})
    entry_list = pa.list_(pa.struct({"key": pa.string(), "value": TIME_TYPE}))
    columns = {
        "absent": pa.array([None], pa.list_(TIME_TYPE)),
        "plain": [time],
        "map.a": pa.array([[("a", time)]], time_map),
        "list.a": pa.array([[{"key": "a", "value": time}]], entry_list),
        "maps.a.b": pa.array([[("a", [("b", time)])]], pa.map_(pa.string(), time_map)),
        "structs.a.b": pa.array([[("a", {"b": time, "label": "text"})]], pa.map_(pa.string(), time_struct)),
        "member.a.b": pa.array([{"a": [{"key": "b", "value": time}]}], pa.struct({"a": entry_list})),
    }
    path = write_spark_file(cluster, {name.split(".")[0]: it for name, it in columns.items()} | {"timestamp": [TIME]})
    cluster.run_checked_command("load", "ads", path, "--timezone", "Europe/Berlin")
    names = ", ".join(f'"{name}"' for name in list(columns)[1:])
    reply = cluster.request("POST", "/v1/sql", {"sql": f"SELECT {names} FROM ads"})[1]
    assert reply["rows"] == [[expected_text] * (len(columns) - 1)]


def test_midnight_in_list_is_timestamp_of_event_in_utc(cluster):
    path = write_spark_file(cluster, {"times": pa.array([[{"key": "sent", "value": TIME.replace(hour=0)}]])})
    cluster.run_checked_command("load", "ads", path, "--timezone", "Europe/Berlin", "--rename", "times.sent=timestamp")
    reply = cluster.request("POST", "/v1/sql", {"sql": "SELECT timestamp::text FROM ads"})[1]
    assert reply["rows"] == [["2026-11-02 00:00:00+00"]]
