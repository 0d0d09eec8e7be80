"""Encodes data frames as Arrow streams. The server validates and converts their values."""

import re
import zlib
from collections.abc import Iterator, Sequence
from typing import Literal, Protocol, TypeAlias

import pyarrow as pa

PropertyType: TypeAlias = Literal["string", "integer", "decimal", "boolean", "unknown"]

ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"
# Well below the server's limits on one request body.
MAX_SLICE_BYTES = 32 << 20
MAX_SLICE_CELL_COUNT = 8 << 20
KEY_COLUMNS = ("user_id", "timestamp", "event_type", "event_id")
IGNORED_COLUMNS = ("_occurrence", "__index_level_0__")


class DataFrame(Protocol):
    """A pandas or Polars data frame, an Arrow table, a DuckDB relation, or anything else that exports Arrow."""

    def __arrow_c_stream__(self) -> object: ...


def convert_to_table(frame: DataFrame) -> pa.Table:
    table = pa.RecordBatchReader.from_stream(frame).read_all()
    # A slice of a string view column would be written with the text of the whole column.
    fields = [
        field.with_type(pa.large_string()) if pa.types.is_string_view(field.type) else field for field in table.schema
    ]
    return table.cast(pa.schema(fields))


def infer_properties(table: pa.Table, key_columns: Sequence[str] = KEY_COLUMNS) -> dict[str, PropertyType]:
    while any(pa.types.is_struct(field.type) for field in table.schema):
        table = table.flatten()
    # The server also reads `User ID` as `user_id`, unless the frame has both.
    absent_keys = {_fold_name(name) for name in key_columns if name not in table.schema.names}
    return {
        field.name: "unknown" if column.null_count == len(column) else _infer_property_type(field.type)
        for field, column in zip(table.schema, table.columns, strict=True)
        if field.name not in (*key_columns, *IGNORED_COLUMNS) and _fold_name(field.name) not in absent_keys
    }


def _fold_name(name: str) -> str:
    return re.sub(r"[\s_-]", "", name.lower())


def _infer_property_type(column_type: pa.DataType) -> PropertyType:
    if pa.types.is_dictionary(column_type):
        return _infer_property_type(column_type.value_type)
    if pa.types.is_boolean(column_type):
        return "boolean"
    if pa.types.is_integer(column_type) or (pa.types.is_decimal(column_type) and column_type.scale == 0):
        return "integer"
    return "decimal" if pa.types.is_floating(column_type) or pa.types.is_decimal(column_type) else "string"


def encode_table(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return bytes(sink.getvalue())


def fingerprint_table(table: pa.Table) -> int:
    """Return a 32-bit checksum of the columns and values of `table`."""
    checksum = 0
    for _, rows in split_table(table.replace_schema_metadata()):
        checksum = zlib.crc32(encode_table(rows.combine_chunks()), checksum)
    return checksum


def split_table(table: pa.Table, first_row: int = 0) -> Iterator[tuple[int, pa.Table]]:
    """Yield slices that each fit one request, with the index of their first row."""
    is_small = table.nbytes <= MAX_SLICE_BYTES and table.num_rows * table.num_columns <= MAX_SLICE_CELL_COUNT
    middle = table.num_rows // 2
    # Halving does not shrink a table whose bytes are mostly dictionaries.
    if is_small or table.num_rows <= 256:
        yield first_row, table
    else:
        yield from split_table(table.slice(0, middle), first_row)
        yield from split_table(table.slice(middle), first_row + middle)
