"""Encodes the single events of a producer, with the values that a load of the same rows would store."""

from collections.abc import Mapping
from datetime import UTC, datetime, time, timedelta
from typing import Any

from userseq._json import convert_to_builtin, encode_json

GENERATED_ID_COLUMN = "_generated_id"


def encode_event(event: Mapping[str, Any], generated_id: str) -> str:
    """Return `event` as a line of NDJSON, with `generated_id` unless it has one. A node ignores that beside an id."""
    fields = _convert_timestamps({**event})
    return encode_json({**fields, GENERATED_ID_COLUMN: fields.get(GENERATED_ID_COLUMN) or generated_id})


def _convert_timestamps(value: Any) -> Any:
    """Replace each `datetime` by RFC 3339 text in UTC, recursively. A midnight without a zone is a date.

    A duration becomes ISO 8601 text.
    """
    if isinstance(value, Mapping):
        return {name: _convert_timestamps(item) for name, item in value.items()}
    if getattr(value, "ndim", None) == 0 and value.dtype == "timedelta64[ns]" and value.item() is not None:
        return _format_duration(value.item())
    value = convert_to_builtin(value)
    if isinstance(value, timedelta):
        # Only a `pandas.Timedelta` has nanoseconds.
        return _format_duration(value // timedelta(microseconds=1) * 1000 + getattr(value, "nanoseconds", 0))
    if not isinstance(value, datetime):
        return value
    if value.tzinfo is None and value.time() == time.min:
        return value.date().isoformat()
    utc_time = value.astimezone(UTC).replace(tzinfo=None) if value.tzinfo else value
    return utc_time.isoformat(timespec="microseconds").rstrip("0").rstrip(".") + "Z"


def _format_duration(nanoseconds: int) -> str:
    """Return the text that a node stores for an Arrow duration, such as `PT90S`."""
    if nanoseconds == 0:
        return "P0D"
    seconds, fraction = divmod(abs(nanoseconds), 10**9)
    number = f"{seconds}.{fraction:09}".rstrip("0").rstrip(".")
    return f"{'-' if nanoseconds < 0 else ''}PT{number}S"
