"""An input is read whole and as its writer meant it, or refused."""

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,campaign,channel,coupon\n"


def format_rows(campaigns, suffix=""):
    return "".join(f"user-{index},2026-10-20,click,{name},search,{suffix}\n" for index, name in enumerate(campaigns))


@pytest.mark.parametrize("row_index", [0, 1, 2])
def test_unquoted_comma_before_empty_last_column_is_refused(cluster, row_index):
    campaigns = ["shoes,boots" if index == row_index else "spring" for index in range(3)]
    result = cluster.run_command("load", "ads", cluster.write_file("events.csv", HEADER + format_rows(campaigns)))
    assert result.returncode == 1 and f"row {row_index + 2}" in result.stderr and "quote values" in result.stderr


def test_delimiter_at_end_of_every_row_is_ignored(cluster):
    cluster.run_checked_command("load", "ads", cluster.write_file("events.csv", HEADER + format_rows("abc", ",")))
    rows = cluster.query("ads", {"type": "count", "breakdown": ["channel"]})[1]["rows"]
    assert [(row["group"], row["events"]) for row in rows] == [(["search"], 3)]


def encode_event(create_writer, user_id, **properties):
    row = {"user_id": user_id, "timestamp": "2026-11-01", "event_type": "click", "event_id": "1", **properties}
    table, sink = pa.Table.from_pylist([row]), pa.BufferOutputStream()
    with create_writer(sink, table.schema) as writer:
        writer.write_table(table)
    return sink.getvalue().to_pybytes()


def load_content(cluster, *contents):
    return cluster.run_command("load", "ads", cluster.write_file("events", b"".join(contents)))


@pytest.mark.parametrize("create_writer", [pq.ParquetWriter, pa.ipc.new_file])
def test_concatenated_files_are_refused(cluster, create_writer):
    result = load_content(cluster, encode_event(create_writer, "ana"), encode_event(create_writer, "ben"))
    assert result.returncode == 1 and "concatenation of several files" in result.stderr


def test_consecutive_streams_are_loaded(cluster):
    result = load_content(cluster, *(encode_event(pa.ipc.new_stream, user_id) for user_id in ["ana", "ben"]))
    assert result.returncode == 0, result.stderr
    assert count_events(cluster) == 2


@pytest.mark.parametrize(
    "remainder", [encode_event(pa.ipc.new_stream, "ben", cost=1), b"ben,2026-11-01,click\n"], ids=["stream", "text"]
)
def test_other_data_after_stream_is_refused(cluster, remainder):
    result = load_content(cluster, encode_event(pa.ipc.new_stream, "ana"), remainder)
    assert result.returncode == 1 and "the end of a stream is followed by" in result.stderr
