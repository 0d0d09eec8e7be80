"""Writes queries and events as JSON. Unlike `json.dumps`, it writes a `Decimal` as an exact number."""

import dataclasses
import json
import math
from collections.abc import Iterable, Mapping
from datetime import date, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

# The metadata of a dataclass field whose own fields belong in the enclosing JSON object.
FLATTENED = {"flattened": True}
# Python reserves `from` and `return`.
JSON_NAMES = {"from_": "from", "return_": "return"}


def encode_json(value: object) -> str:
    if isinstance(value, float) and math.isnan(value):
        return "null"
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
        return "{" + ",".join(f"{json.dumps(str(key))}:{encode_json(item)}" for key, item in value.items()) + "}"
    if hasattr(value, "tolist"):
        return encode_json(value.tolist())
    if isinstance(value, Iterable) and not isinstance(value, bytes):
        return "[" + ",".join(map(encode_json, value)) + "]"
    raise TypeError(f"cannot write {value!r} of type {type(value).__name__} as JSON")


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
