"""Encodes the single events of a producer, with the values that a load of the same rows would store."""

import functools
from collections.abc import Iterable, Mapping
from datetime import UTC, datetime, time, timedelta
from decimal import Decimal
from typing import Any

from userseq._frames import fold_name
from userseq._json import convert_to_builtin, encode_json, list_items

GENERATED_ID_COLUMN = "_generated_id"
MAX_ARROW_DECIMAL_DIGIT_COUNT = 76


class _PlainDecimal(Decimal):
    """Is written without an exponent or trailing zeros. A whole number keeps its point, which decides its type."""

    def __str__(self) -> str:
        whole, point, fraction = f"{self:f}".partition(".")
        return f"{whole}.{fraction.rstrip('0') or '0'}" if point else whole


def encode_event(event: Mapping[str, Any], generated_id: str) -> str:
    """Return `event` as a line of NDJSON, with `generated_id` unless it has one. A node ignores that beside an id."""
    fields = {name: _convert_timestamps(value, _is_timestamp_column(name)) for name, value in {**event}.items()}
    return encode_json({**fields, GENERATED_ID_COLUMN: fields.get(GENERATED_ID_COLUMN) or generated_id})


@functools.lru_cache(maxsize=4096)
def _is_timestamp_column(name: object) -> bool:
    return fold_name(str(name)) == "timestamp"


def _convert_timestamps(value: Any, keeps_nanoseconds: bool = False) -> Any:
    """Replace each `datetime` by RFC 3339 text in UTC, recursively. A midnight without a zone is a date.

    A node truncates the nanoseconds of a property, and applies `timestamp_rounding` to those of the event's time.
    A duration becomes ISO 8601 text, and a `Decimal` gets the spelling of an Arrow decimal.
    """
    if value is None or isinstance(value, str | int):
        return value
    if isinstance(value, Mapping):
        return {name: _convert_timestamps(item) for name, item in value.items()}
    # Only a `pandas.Timestamp` has this attribute.
    nanoseconds = getattr(value, "nanosecond", 0)
    if getattr(value, "ndim", None) == 0 and value.item() is not None:
        if value.dtype == "timedelta64[ns]":
            return _format_duration(value.item())
        if value.dtype == "datetime64[ns]":
            nanoseconds = value.item() % 1000
    value = convert_to_builtin(value)
    if isinstance(value, Decimal) and value.is_finite() and abs(value.adjusted()) <= MAX_ARROW_DECIMAL_DIGIT_COUNT:
        return _PlainDecimal(value)
    if isinstance(value, timedelta):
        # Only a `pandas.Timedelta` has nanoseconds.
        return _format_duration(value // timedelta(microseconds=1) * 1000 + getattr(value, "nanoseconds", 0))
    if isinstance(value, datetime):
        return _format_datetime(value, nanoseconds if keeps_nanoseconds else 0)
    if isinstance(value, Iterable) and not isinstance(value, str | bytes):
        return [_convert_timestamps(item) for item in list_items(value)]
    return value


def _format_datetime(value: datetime, nanoseconds: int) -> str:
    if value.tzinfo is None and value.time() == time.min and not nanoseconds:
        return value.date().isoformat()
    utc_time = value.astimezone(UTC).replace(tzinfo=None) if value.tzinfo else value
    return f"{utc_time.isoformat(timespec='microseconds')}{nanoseconds:03}".rstrip("0").rstrip(".") + "Z"


def _format_duration(nanoseconds: int) -> str:
    """Return the text that a node stores for an Arrow duration, such as `PT90S`."""
    if nanoseconds == 0:
        return "P0D"
    seconds, fraction = divmod(abs(nanoseconds), 10**9)
    number = f"{seconds}.{fraction:09}".rstrip("0").rstrip(".")
    return f"{'-' if nanoseconds < 0 else ''}PT{number}S"
