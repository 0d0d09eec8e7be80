"""Writes queries and events as JSON. Unlike `json.dumps`, it writes a `Decimal` as an exact number."""

import dataclasses
import json
import math
from collections.abc import Iterable, Mapping
from datetime import date, timedelta
from decimal import Decimal
from typing import Any, cast
from uuid import UUID

import pyarrow as pa

from userseq._frames import DataFrame, convert_index, convert_to_table, list_named_ranges

# The metadata of a dataclass field whose own fields belong in the enclosing JSON object.
FLATTENED = {"flattened": True}
# Python reserves `from` and `return`.
JSON_NAMES = {"from_": "from", "return_": "return"}


def encode_json(value: object) -> str:
    value = convert_to_builtin(value)
    if value is None or isinstance(value, str | int | float):
        return json.dumps(value, allow_nan=False)
    if isinstance(value, Decimal):
        return str(value) if value.is_finite() else encode_json(float(value))
    if isinstance(value, date):
        return json.dumps(value.isoformat())
    if isinstance(value, timedelta):
        return f'"{value // timedelta(microseconds=1)}us"'
    if isinstance(value, UUID):
        return f'"{value}"'
    if isinstance(value, Mapping):
        return "{" + ",".join(_encode_field(str(key), item) for key, item in value.items()) + "}"
    if isinstance(value, Iterable) and not isinstance(value, bytes):
        return "[" + ",".join(map(encode_json, list_items(value))) + "]"
    raise TypeError(f"cannot write {value!r} of type {type(value).__name__} as JSON")


def encode_sql_parameters(parameters: Iterable[Any]) -> str:
    """Return `parameters` as a JSON array. A node reads each item like a constant with that spelling."""
    if isinstance(parameters, str | bytes | Mapping):
        raise TypeError(f"parameters must be a sequence of values, not a {type(parameters).__name__}")
    return "[" + ",".join(map(_encode_sql_parameter, parameters)) + "]"


def _encode_sql_parameter(value: object) -> str:
    if isinstance(value, Decimal) and value.as_tuple().exponent == 0:
        # Digits alone would be an integer, whose division truncates.
        return f"{value}e0"
    return encode_json(value)


def _encode_field(name: str, value: object) -> str:
    # A null field takes its default, such as no bound on a deletion.
    if (text := encode_json(value)) == "null" and value is not None:
        raise ValueError(f"{name!r} is {value!r}; pass a value, or None for its default")
    return f"{json.dumps(name)}:{text}"


def convert_to_builtin(value: Any) -> Any:
    """Return a NumPy scalar as a built-in value, and NaN, `NaT` and `pandas.NA` as `None`."""
    if getattr(value, "ndim", None) == 0:
        if value.dtype.kind == "f":
            # Widening a float32 would change its shortest spelling, which is what a load stores.
            # A load reads a float16 as a float32.
            value = float(str(value.astype("float32") if value.dtype == "float16" else value))
        else:
            # `item` returns nanoseconds as an integer.
            value = value.astype(value.dtype.str.replace("[ns]", "[us]")).item()
    is_nan = isinstance(value, float | Decimal) and math.isnan(value)
    return None if is_nan or type(value).__name__ in ("NaTType", "NAType") else value


def split_items(items: list[Any], max_count: int, max_bytes: int) -> list[list[Any]]:
    """Return `items` as at least one batch, each with up to `max_count` items and `max_bytes` of JSON, or one item."""
    batches: list[list[Any]] = [[]]
    byte_count = 0
    for item in items:
        item_bytes = len(encode_json(item)) + len(", ")
        if batches[-1] and (len(batches[-1]) == max_count or byte_count + item_bytes > max_bytes):
            batches.append([])
            byte_count = 0
        batches[-1].append(item)
        byte_count += item_bytes
    return batches


def list_items(values: Iterable[Any]) -> list[Any]:
    """Return the items of a collection, or of the only column of a data frame."""
    if isinstance(values, Mapping):
        raise TypeError(f"expected a collection of values, found a {type(values).__name__}; pass its keys or values")
    if hasattr(values, "columns"):
        if isinstance(values, pa.Table | pa.RecordBatch) and (names := list(list_named_ranges(values))):
            raise TypeError(
                f"expected one column of values, found a table that has lost the pandas RangeIndex {names[0]!r}; "
                "pass one column, or convert the frame with preserve_index=True"
            )
        table = convert_to_table(cast(DataFrame, values))
        table = convert_index(table, list(list_named_ranges(table)))
        if table.num_columns != 1:
            raise TypeError(f"expected one column of values, found a frame with the columns {table.column_names}")
        values = table.column(0)
    if str(getattr(values, "dtype", "")).lower() in ("float16", "float32"):
        # Iterating over a series would widen its values.
        values = pa.array(values, pa.float32())
    if not isinstance(values, pa.Array | pa.ChunkedArray):
        return list(values)
    if values.type in (pa.float16(), pa.float32()):
        texts = values.cast(pa.float32()).cast(pa.string())
        return [None if text is None else float(text) for text in texts.to_pylist()]
    return list(values.to_pylist())


def convert_to_fields(value: Any) -> Any:
    """Replace dataclasses by dictionaries, recursively, without the fields that are `None`."""
    if isinstance(value, list | tuple):
        return [convert_to_fields(item) for item in value]
    if isinstance(value, Mapping):
        return {key: convert_to_fields(item) for key, item in value.items()}
    if not dataclasses.is_dataclass(value):
        return value
    fields: dict[str, Any] = {}
    for field in dataclasses.fields(value):
        item = convert_to_fields(getattr(value, field.name))
        if item is not None:
            fields.update(item if field.metadata == FLATTENED else {JSON_NAMES.get(field.name, field.name): item})
    return fields
