"""Arrow or Parquet files in one input are an error, also with other bytes between them."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

ROW_COUNTS = [(1, 1), (1000, 1000), (1000, 900), (1000, 1100), (1, 1000), (1000, 0), (0, 1000)]


def encode_file(extension, prefix, row_count):
    user_ids = pa.array([f"{prefix}{index}" for index in range(row_count)], pa.string())
    timestamps, event_types = (
        pa.array([1793500000] * row_count, pa.int64()),
        pa.array(["click"] * row_count, pa.string()),
    )
    table, content = pa.table({"timestamp": timestamps, "event_type": event_types, "user_id": user_ids}), io.BytesIO()
    with (pa.ipc.new_file if extension == "arrow" else pq.ParquetWriter)(content, table.schema) as writer:
        writer.write_table(table)
    return content.getvalue()


@pytest.mark.parametrize("extension", ["arrow", "parquet"])
def test_separated_files_are_refused(cluster, extension):
    for separator in [b"", b"\n", b"\r\n", bytes(512), b"\n==> next <==\n", b"x" * 20_000, bytes(3 << 20)]:
        for first_count, second_count in ROW_COUNTS:
            files = [encode_file(extension, "mon", first_count), encode_file(extension, "tue", second_count)]
            result = cluster.run_command("load", "ads", cluster.write_file(f"both.{extension}", separator.join(files)))
            assert result.returncode != 0, (separator[:16], first_count, second_count)
            if extension == "arrow" or first_count >= second_count:
                assert "concatenation" in result.stderr, (separator[:16], first_count, second_count)


@pytest.mark.parametrize(("extension", "magic"), [("arrow", "ARROW1"), ("parquet", "PAR1")])
def test_magic_number_in_value_is_no_boundary(cluster, extension, magic):
    content = encode_file(extension, f"{magic}\n{magic}", 3)
    cluster.run_checked_command("load", "ads", cluster.write_file(f"events.{extension}", content))
    assert cluster.request("POST", "/v1/sql", {"sql": "SELECT count(*) FROM ads"})[1]["rows"] == [[3]]
