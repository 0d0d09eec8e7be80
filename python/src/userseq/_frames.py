"""Encodes data frames as Arrow streams. A node infers their types, and validates and converts their values."""

import contextlib
import re
import weakref
from collections.abc import Callable, Container, Iterator, Sequence
from datetime import date, datetime
from typing import Any, Protocol

import pyarrow as pa
import pyarrow.compute as pc

from userseq.errors import RequestError

ARROW_CONTENT_TYPE = "application/vnd.apache.arrow.stream"
# Well below the server's limits on one request body.
MAX_SLICE_BYTES = 32 << 20
MAX_SLICE_CELL_COUNT = 8 << 20
# The smallest memory budget of a node for decoded bodies holds this many narrow rows.
MAX_SLICE_ROW_COUNT = 1_000_000
# Each chunk is written with a header and padding, which `Table.nbytes` omits.
MAX_CHUNK_COUNT = 64
EXPORT_METADATA_PREFIX = b"userseq."

# The index of its first row in the frame, and its rows.
Slice = tuple[int, pa.Table]

# A second read of one of these would return only the rows that the first one left, usually none.
_used_readers: weakref.WeakSet[object] = weakref.WeakSet()


class DataFrame(Protocol):
    """A pandas or Polars data frame, an Arrow table, a DuckDB relation, or anything else that exports Arrow."""

    def __arrow_c_stream__(self) -> object: ...


def convert_to_table(frame: DataFrame) -> pa.Table:
    """Return the columns that `frame` exports. A stream can be read only once."""
    if isinstance(frame, pa.RecordBatchReader | Iterator):
        if frame in _used_readers:
            raise ValueError("an earlier call has read this stream; pass a new one, or a table")
        # Some extension types support no weak references.
        with contextlib.suppress(TypeError):
            _used_readers.add(frame)
    table = pa.RecordBatchReader.from_stream(frame).read_all()
    _check_object_columns(frame, table)
    metadata = dict(table.schema.metadata or {})
    if not hasattr(frame, "index"):
        # Only in a pandas frame itself does this describe the rows: an Arrow table keeps it when it is sorted.
        metadata.pop(b"pandas", None)
    for index, field in enumerate(map(_replace_view_types, table.schema)):
        if field.type != table.schema.field(index).type:
            column = table.column(index)
            # A copy has no offset. It also has other bytes, on which the ids of release 0.5.0 depend.
            if _cast_ignores_offset(field.type):
                chunks = [pa.concat_arrays([chunk]) if chunk.offset else chunk for chunk in column.chunks]
                column = pa.chunked_array(chunks, column.type)
            table = table.set_column(index, field, column.cast(field.type))
    return table.replace_schema_metadata(metadata)


def _cast_ignores_offset(column_type: pa.DataType) -> bool:
    """Return whether `column_type` is or contains a type whose offset a cast ignores, even to that type."""
    if pa.types.is_null(column_type) or pa.types.is_run_end_encoded(column_type):
        return True
    return any(_cast_ignores_offset(column_type.field(index).type) for index in range(column_type.num_fields))


def _check_object_columns(frame: Any, table: pa.Table) -> None:
    """Raise `TypeError` if `table`, the export of `frame`, lacks the values of a column of Python objects."""
    # The `dtypes` of a pandas Series of structs is a single type.
    dtypes = getattr(frame, "dtypes", ()) if hasattr(frame, "columns") else ()
    for index, (dtype, field) in enumerate(zip(dtypes, table.schema, strict=False)):
        # Polars exports the addresses of the objects.
        if str(dtype) == "Object":
            raise TypeError(f"column {field.name!r} has the Polars type Object; convert its values to text or numbers")
        # For pandas, Arrow converts all values to the first one's type, which cuts a datetime to a date.
        if str(dtype) == "object" and hasattr(frame, "iloc") and pa.types.is_temporal(field.type):
            value_types = set(map(type, frame.iloc[:, index].dropna()))
            if len({(issubclass(it, date), issubclass(it, datetime)) for it in value_types}) > 1:
                names = sorted(it.__name__ for it in value_types)
                raise TypeError(f"column {field.name!r} mixes the types {names}; convert it with pandas.to_datetime")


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
    so it raises `ValueError`.
    """
    for name, values in list_named_ranges(table).items():
        if fold_name(name) not in map(fold_name, required_columns):
            raise ValueError(
                f"the frame has the RangeIndex {name!r}; call reset_index() to write it as a column, or "
                "reset_index(drop=True) to omit it"
            )
        table = table.append_column(name, pa.array(values, pa.int64()))
    unused_columns = [name for name in list_unnamed_index_columns(table) if name not in properties]
    # An export records the event order and the parse settings of its dataset.
    metadata = {
        key: value for key, value in (table.schema.metadata or {}).items() if key.startswith(EXPORT_METADATA_PREFIX)
    }
    return table.drop_columns(unused_columns).replace_schema_metadata(metadata or None)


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


def fold_name(name: str) -> str:
    return re.sub(r"[\s_-]", "", name.lower())


def encode_table(table: pa.Table) -> bytes:
    """Return `table` as an Arrow stream."""
    if any(column.num_chunks > MAX_CHUNK_COUNT for column in table.columns):
        # Arrow cannot join dictionaries that have nulls, or together more entries than their index type holds.
        with contextlib.suppress(pa.ArrowInvalid, pa.ArrowNotImplementedError):
            table = table.combine_chunks()
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return bytes(sink.getvalue())


def may_lack_event_ids(table: pa.Table) -> bool:
    """Return `False` only if a node reads an `event_id` in every row. It reads NaN, `""` and `"NULL"` as null."""
    if table.column_names.count("event_id") != 1 or table["event_id"].null_count:
        return True
    ids = _get_storage(table["event_id"])
    if pa.types.is_string(ids.type) or pa.types.is_large_string(ids.type):
        # No spelling of null has a digit.
        return not pc.all(pc.match_substring_regex(ids, "[0-9]")).as_py()
    return not (pa.types.is_integer(ids.type) or pa.types.is_decimal(ids.type) or ids.type == pa.binary(16))


def split_table(table: pa.Table, first_row: int = 0) -> Iterator[Slice]:
    """Yield slices that are expected to fit one request. The ids of release 0.5.0 depend on their bounds."""
    is_small = table.nbytes <= MAX_SLICE_BYTES and table.num_rows * table.num_columns <= MAX_SLICE_CELL_COUNT
    if (is_small and table.num_rows <= MAX_SLICE_ROW_COUNT) or table.num_rows <= 256:
        yield first_row, table
    else:
        for half_first_row, half in _halve_table(table, first_row):
            yield from split_table(half, half_first_row)


def send_slices(
    slices: list[Slice],
    send_slice: Callable[[int, int, pa.Table], dict[str, Any]],
    should_split: Callable[[RequestError], bool],
) -> list[dict[str, Any]]:
    """Return the replies of `send_slice` for the index, the first row and the rows of each slice.

    Only a node knows how far maps, structs and dictionaries expand. A slice that it refuses is replaced in `slices` by
    its halves, if `should_split` accepts the error.
    """
    replies: list[dict[str, Any]] = []
    while (index := len(replies)) < len(slices):
        first_row, rows = slices[index]
        try:
            replies.append(send_slice(index, first_row, rows))
        except RequestError as error:
            if rows.num_rows <= 1 or not should_split(error):
                raise
            slices[index : index + 1] = _halve_table(rows, first_row)
    return replies


def _halve_table(table: pa.Table, first_row: int) -> Iterator[Slice]:
    middle = table.num_rows // 2
    yield first_row, _trim_dictionaries(table.slice(0, middle))
    yield first_row + middle, _trim_dictionaries(table.slice(middle))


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
