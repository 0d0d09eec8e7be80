"""Encodes data frames as Arrow streams. The server validates and converts their values."""

import contextlib
import json
import re
import weakref
from collections.abc import Container, Iterator, Sequence
from typing import Literal, Protocol, TypeAlias

import pyarrow as pa
import pyarrow.compute as pc

PropertyType: TypeAlias = Literal["string", "integer", "decimal", "boolean", "unknown"]

ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"
# Well below the server's limits on one request body.
MAX_SLICE_BYTES = 32 << 20
MAX_SLICE_CELL_COUNT = 8 << 20
# The smallest memory budget of a node for decoded bodies holds this many narrow rows.
MAX_SLICE_ROW_COUNT = 1_000_000
# Each chunk is written with a header and padding, which `Table.nbytes` omits.
MAX_CHUNK_COUNT = 64
KEY_COLUMNS = ("user_id", "timestamp", "event_type", "event_id")
IGNORED_COLUMNS = ("_occurrence",)
EVENT_ORDER_KEY = b"userseq.event_order"
ROUNDED_RANGES_KEY = b"userseq.rounded_ranges"
# What an export records while the ranges of its dataset are unknown.
UNBOUNDED_RANGE = [-(1 << 63), (1 << 63) - 1]

# A second read of one of these would return only the rows that the first one left, usually none.
_used_readers: weakref.WeakSet[object] = weakref.WeakSet()
SURVEY_KEY = b"userseq.survey"


class DataFrame(Protocol):
    """A pandas or Polars data frame, an Arrow table, a DuckDB relation, or anything else that exports Arrow."""

    def __arrow_c_stream__(self) -> object: ...


def convert_to_table(frame: DataFrame) -> pa.Table:
    return remove_views(read_frame(frame))


def read_frame(frame: DataFrame) -> pa.Table:
    """Return the columns that `frame` exports, unchanged. A stream can be read only once."""
    if isinstance(frame, pa.RecordBatchReader | Iterator):
        if frame in _used_readers:
            raise ValueError("an earlier call has read this stream; pass a new one, or a table")
        # Some extension types support no weak references.
        with contextlib.suppress(TypeError):
            _used_readers.add(frame)
    table = pa.RecordBatchReader.from_stream(frame).read_all()
    metadata = dict(table.schema.metadata or {})
    if not hasattr(frame, "index"):
        # Only in a pandas frame itself does this describe the rows: an Arrow table keeps it when it is sorted.
        metadata.pop(b"pandas", None)
    return table.replace_schema_metadata(metadata)


def remove_views(table: pa.Table) -> pa.Table:
    return table.cast(pa.schema(map(_replace_view_types, table.schema), table.schema.metadata))


def _replace_view_types(field: pa.Field) -> pa.Field:
    """Return `field` without view types at any depth. A slice of a view is written with the whole column's bytes."""
    field_type = field.type
    if pa.types.is_string_view(field_type):
        return field.with_type(pa.large_string())
    if pa.types.is_binary_view(field_type):
        return field.with_type(pa.large_binary())
    if pa.types.is_struct(field_type):
        return field.with_type(pa.struct([_replace_view_types(child) for child in field_type]))
    if pa.types.is_large_list(field_type):
        return field.with_type(pa.large_list(_replace_view_types(field_type.value_field)))
    if pa.types.is_list(field_type) or pa.types.is_fixed_size_list(field_type):
        list_size = getattr(field_type, "list_size", -1)
        return field.with_type(pa.list_(_replace_view_types(field_type.value_field), list_size))
    return field


def list_named_ranges(table: pa.Table) -> dict[str, range]:
    """Return the named `RangeIndex` of a pandas frame, which it exports as metadata and not as a column."""
    indexes = (table.schema.pandas_metadata or {}).get("index_columns", [])
    return {
        str(index["name"]): range(index["start"], index["stop"], index["step"])
        for index in indexes
        if not isinstance(index, str) and index["name"] is not None and str(index["name"]) not in table.column_names
    }


def list_unnamed_index_columns(table: pa.Table) -> list[str]:
    """Return the columns in which pandas stores the levels of an index that have no name."""
    return [name for name in table.column_names if re.fullmatch(r"__index_level_\d+__", name)]


def convert_index(table: pa.Table, required_columns: Sequence[str], properties: Container[str] = ()) -> pa.Table:
    """Return `table` without pandas metadata, and without unnamed index levels that are not among `properties`.

    A named `RangeIndex` becomes a column if it is one of `required_columns`. Any other may be data or only row numbers,
    which changes the identity of the events, so it raises `ValueError`.
    """
    for name, values in list_named_ranges(table).items():
        if _fold_name(name) not in map(_fold_name, required_columns):
            raise ValueError(
                f"the frame has the RangeIndex {name!r}; call reset_index() to write it as a column, or "
                "reset_index(drop=True) to omit it, as release 0.3.0 did"
            )
        table = table.append_column(name, pa.array(values, pa.int64()))
    unused_columns = [name for name in list_unnamed_index_columns(table) if name not in properties]
    # By this key a node recognizes an export, in which an id such as `NA` is text.
    metadata = {key: value for key, value in (table.schema.metadata or {}).items() if key == EVENT_ORDER_KEY}
    return table.drop_columns(unused_columns).replace_schema_metadata(metadata or None)


def read_event_order(table: pa.Table) -> list[str] | None:
    """Return the `event_order` that an export records in `table`."""
    text = (table.schema.metadata or {}).get(EVENT_ORDER_KEY)
    return None if text is None else list(json.loads(text))


def read_rounded_ranges(table: pa.Table) -> bytes | None:
    """Return the JSON of the rounded ranges that an export records in `table`, if it knew them.

    A table keeps its metadata when rows are appended. The result is therefore `None` if any number has over six places,
    since the ranges could merge distinct events.
    """
    text: bytes = (table.schema.metadata or {}).get(ROUNDED_RANGES_KEY, b"{}")
    ranges_by_type = json.loads(text)
    if not ranges_by_type or [UNBOUNDED_RANGE] in ranges_by_type.values():
        return None
    for column in flatten_table(table).columns:
        values = column.cast(column.type.value_type) if pa.types.is_dictionary(column.type) else column
        has_fractions = pa.types.is_floating(values.type) or pa.types.is_decimal(values.type)
        try:
            if has_fractions and not pc.round(values, 6).equals(values):
                return None
        except pa.ArrowException:
            return None
    return text


def infer_properties(table: pa.Table, key_columns: Sequence[str] = KEY_COLUMNS) -> dict[str, PropertyType]:
    # An export declares the types of its dataset. Other writers give an empty column an arbitrary type.
    is_export = read_event_order(table) is not None
    table = flatten_table(table)
    # The server also reads `User ID` as `user_id`, unless the frame has both.
    absent_keys = {_fold_name(name) for name in key_columns if name not in table.schema.names}
    return {
        field.name: "unknown" if column.null_count == len(column) and not is_export else _infer_column_type(column)
        for field, column in zip(table.schema, table.columns, strict=True)
        if field.name not in (*key_columns, *IGNORED_COLUMNS) and _fold_name(field.name) not in absent_keys
    }


def flatten_table(table: pa.Table) -> pa.Table:
    """Return the columns that a node reads from `table`. A struct without fields has none."""
    while any(pa.types.is_struct(field.type) or _is_extension(field.type) for field in table.schema):
        table = pa.table([_get_storage(column) for column in table.columns], names=table.column_names).flatten()
    return table


def _is_extension(column_type: pa.DataType) -> bool:
    return isinstance(column_type, pa.BaseExtensionType)


def _get_storage(column: pa.ChunkedArray) -> pa.ChunkedArray:
    """Return `column` without its extension type, if it has one. The server reads the stored values."""
    if not _is_extension(column.type):
        return column
    return pa.chunked_array([chunk.storage for chunk in column.chunks], column.type.storage_type)


def _fold_name(name: str) -> str:
    return re.sub(r"[\s_-]", "", name.lower())


def _infer_column_type(column: pa.ChunkedArray) -> PropertyType:
    """Integers beyond the signed 64-bit range, such as hashes, are text, as in a file."""
    property_type = _infer_property_type(column.type)
    value_type = column.type.value_type if pa.types.is_dictionary(column.type) else column.type
    if property_type == "integer" and (value_type == pa.uint64() or value_type.bit_width > 64):
        try:
            column.cast(pa.int64())
        except pa.ArrowInvalid:
            return "string"
    return property_type


def _infer_property_type(column_type: pa.DataType) -> PropertyType:
    if pa.types.is_dictionary(column_type):
        return _infer_property_type(column_type.value_type)
    if pa.types.is_null(column_type):
        return "unknown"
    if pa.types.is_boolean(column_type):
        return "boolean"
    if pa.types.is_integer(column_type) or (pa.types.is_decimal(column_type) and column_type.scale == 0):
        return "integer"
    return "decimal" if pa.types.is_floating(column_type) or pa.types.is_decimal(column_type) else "string"


def encode_table(table: pa.Table, survey: str | None = None) -> bytes:
    """Return `table` as an Arrow stream. A node settles its ambiguous text by `survey` too."""
    if survey is not None:
        table = table.replace_schema_metadata({**(table.schema.metadata or {}), SURVEY_KEY: survey})
    if any(column.num_chunks > MAX_CHUNK_COUNT for column in table.columns):
        # Arrow cannot join dictionaries that have nulls, or together more entries than their index type holds.
        with contextlib.suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
            table = table.combine_chunks()
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return bytes(sink.getvalue())


def split_table(table: pa.Table, first_row: int = 0, divisor: int = 1) -> Iterator[tuple[int, pa.Table]]:
    """Yield slices that each fit one request, with the index of their first row. `divisor` shortens them."""
    is_small = table.nbytes <= MAX_SLICE_BYTES and table.num_rows * table.num_columns <= MAX_SLICE_CELL_COUNT
    middle = table.num_rows // 2
    if (is_small and table.num_rows * divisor <= MAX_SLICE_ROW_COUNT) or table.num_rows <= 256:
        yield first_row, table
    else:
        yield from split_table(_trim_dictionaries(table.slice(0, middle)), first_row, divisor)
        yield from split_table(_trim_dictionaries(table.slice(middle)), first_row + middle, divisor)


def _trim_dictionaries(table: pa.Table) -> pa.Table:
    """Remove the dictionary entries that no row of `table` uses. A slice keeps those of the whole column."""
    return pa.table(
        [pa.chunked_array([*map(_trim_dictionary, column.chunks)]) for column in table.columns],
        names=table.column_names,
        metadata=table.schema.metadata,
    )


def _trim_dictionary(array: pa.Array) -> pa.Array:
    if pa.types.is_struct(array.type) and array.type.num_fields:
        children = [_trim_dictionary(child) for child in array.flatten()]
        return pa.StructArray.from_arrays(children, [field.name for field in array.type])
    if not pa.types.is_dictionary(array.type):
        return array
    entries, codes = array.dictionary, array.indices.dictionary_encode()
    entries = entries.cast(pa.large_string()) if pa.types.is_string_view(entries.type) else entries
    return pa.DictionaryArray.from_arrays(codes.indices, entries.take(codes.dictionary))
