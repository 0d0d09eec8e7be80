"""The answer to a query, and its conversion to tables with one number per cell."""

from __future__ import annotations

import functools
import zoneinfo
from collections.abc import Callable, Iterator, Mapping
from dataclasses import dataclass, field
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from typing import TYPE_CHECKING, Any

import pyarrow as pa

from userseq.errors import TruncatedResultError

if TYPE_CHECKING:
    import pandas
    import polars

DECIMAL_TYPE = pa.decimal128(38, 12)
# The Gregorian calendar repeats after this time.
CALENDAR_CYCLE_YEARS = 400
CALENDAR_CYCLE = timedelta(days=146_097)


@dataclass(frozen=True)
class Result:
    """`response` is the JSON answer, in which every fraction is a `Decimal`."""

    query: Mapping[str, Any]
    response: Mapping[str, Any] = field(repr=False)

    @property
    def rows(self) -> list[dict[str, Any]]:
        return list(self.response["rows"])

    @property
    def snapshot(self) -> int:
        """The answer counts exactly the commits up to this sequence. Pass it to a query to read the same data."""
        return int(self.response["snapshot"])

    @property
    def watermark(self) -> datetime:
        """Every commit acknowledged before this time is counted."""
        return datetime.fromisoformat(self.response["watermark"])

    @property
    def complete_until(self) -> datetime | None:
        """How far the data reaches, or `None` if the dataset has no past event."""
        text = self.response["complete_until"]
        return datetime.fromisoformat(text) if text else None

    @property
    def lag_seconds(self) -> float:
        return float(self.response["lag_seconds"])

    @property
    def truncated(self) -> bool:
        """Whether `limit` removed rows."""
        return bool(self.response["truncated"])

    def to_arrow(self, *, allow_truncated: bool = False) -> pa.Table:
        """Return one row per group and step, period, path, model or frequency, or per user of a `sample`.

        Raises `TruncatedResultError` if the default `limit` removed groups, unless `allow_truncated`.
        """
        if self.query.get("sample") is not None:
            return self._build_table({"user_id": pa.string()}, self.rows)
        rows = [_flatten_measures(self.query, row) for row in self._list_marked_rows(allow_truncated)]
        records = [record for row in rows for record in _expand_row(self.query["type"], row)]
        return self._build_table(_get_column_types(self.query) | _get_mark_types(self.query), records)

    def time_to_convert_to_arrow(self, *, allow_truncated: bool = False) -> pa.Table:
        """Return one row per group, period and bucket of a funnel's `time_to_convert`."""
        if self.query.get("time_to_convert") in (None, False) or self.query.get("sample") is not None:
            raise ValueError("the query has no time_to_convert, or has a sample")
        records = [
            {**row, **row["time_to_convert"], **bucket, "share": _divide(bucket["users"], row["users"][-1])}
            for row in self._list_marked_rows(allow_truncated)
            for bucket in row["time_to_convert"]["buckets"]
        ]
        bucket_types = {"below_seconds": pa.float64(), "users": pa.int64(), "share": pa.float64()}
        column_types = {**_get_period_type(self.query), **bucket_types, "mean_seconds": pa.float64()}
        return self._build_table(column_types | _get_mark_types(self.query), records)

    def _list_marked_rows(self, allow_truncated: bool) -> list[dict[str, Any]]:
        if self.truncated and not allow_truncated and self.query.get("limit") is None and self.query["type"] != "paths":
            raise TruncatedResultError("the default limit removed groups; set limit, or pass allow_truncated=True")
        # Rows without a period have the mark of the whole response.
        is_open = "open" in self.response and not self.query.get("interval")
        return [
            {**row, "is_complete": not row.get("open", is_open), "is_partial": "partial" in row} for row in self.rows
        ]

    def _list_breakdown(self) -> list[str]:
        conversion_names = [f"conversion_{name}" for name in _list_names(self.query, "conversion_breakdown")]
        return _list_names(self.query, "breakdown") + conversion_names if self.query.get("sample") is None else []

    def _get_metadata(self) -> dict[str, Any]:
        return {name: self.response[name] for name in ("snapshot", "watermark", "complete_until", "truncated")}

    def _build_table(self, column_types: dict[str, pa.DataType], records: list[dict[str, Any]]) -> pa.Table:
        columns = {}
        for index, name in enumerate(self._list_breakdown()):
            column_name = f"group_{name}" if name in (*column_types, "snapshot") else name
            columns[column_name] = _build_group_column([record["group"][index] for record in records])
        for name, column_type in column_types.items():
            columns[name] = pa.array([_convert_value(record[name], column_type) for record in records], column_type)
        columns["snapshot"] = pa.array([self.snapshot] * len(records), pa.int64())
        metadata = {name: str(value) for name, value in self._get_metadata().items() if value is not None}
        return pa.table(columns, metadata=metadata)

    def to_pandas(self, *, allow_truncated: bool = False) -> pandas.DataFrame:
        """Like `to_arrow`, with `sum` as floats. Groups stay exact: integers and booleans have nullable types."""
        import pandas

        table = self.to_arrow(allow_truncated=allow_truncated)
        group_count = len(self._list_breakdown())
        groups, counts = table.select(range(group_count)), table.select(range(group_count, table.num_columns))
        nullable_types = {pa.int64(): pandas.Int64Dtype(), pa.bool_(): pandas.BooleanDtype()}
        parts = [
            _convert_decimals(groups, _are_exact_floats).to_pandas(types_mapper=nullable_types.get),
            _convert_decimals(counts, lambda _: True).to_pandas(date_as_object=False),
        ]
        frame: pandas.DataFrame = pandas.concat(parts, axis="columns")
        frame.attrs.update(self._get_metadata().items())
        return frame

    def to_polars(self, *, allow_truncated: bool = False) -> polars.DataFrame:
        """Like `to_arrow`."""
        import polars

        return polars.DataFrame(self.to_arrow(allow_truncated=allow_truncated))


def _get_period_type(query: Mapping[str, Any]) -> dict[str, pa.DataType]:
    if query.get("interval") == "hour":
        return {"period": pa.timestamp("us", _normalize_time_zone(query.get("timezone") or "UTC"))}
    return {"period": pa.date32()} if query.get("interval") else {}


@functools.cache
def _normalize_time_zone(name: str) -> str:
    """Return the IANA spelling of `name`. A node ignores its letter case, and Arrow does not."""
    return next((known for known in zoneinfo.available_timezones() if known.lower() == name.lower()), name)


def _list_names(query: Mapping[str, Any], field_name: str) -> list[str]:
    names = query.get(field_name) or []
    return [names] if isinstance(names, str) else list(names)


def _get_measure_types(query: Mapping[str, Any]) -> dict[str, pa.DataType]:
    types = {"count": pa.int64(), "sum": DECIMAL_TYPE} | dict.fromkeys(
        ("mean", "user_mean", "user_variance"), pa.float64()
    )
    return {
        f"{key}_of_{name}": column_type for name in _list_names(query, "measures") for key, column_type in types.items()
    }


def _flatten_measures(query: Mapping[str, Any], row: dict[str, Any]) -> dict[str, Any]:
    measures = zip(_list_names(query, "measures"), row.get("measures", []), strict=True)
    return row | {f"{key}_of_{name}": value for name, measure in measures for key, value in measure.items()}


def _get_mark_types(query: Mapping[str, Any]) -> dict[str, pa.DataType]:
    if query.get("interval") or query["type"] == "retention":
        return {"is_complete": pa.bool_(), "is_partial": pa.bool_()}
    return {"is_complete": pa.bool_()} if query["type"] in ("funnel", "paths") else {}


def _get_column_types(query: Mapping[str, Any]) -> dict[str, pa.DataType]:
    period = _get_period_type(query)
    match query["type"]:
        case "count":
            total = {"sum": DECIMAL_TYPE} if query.get("sum") else {}
            return {**period, "events": pa.int64(), "users": pa.int64(), **total, **_get_measure_types(query)}
        case "funnel":
            return {**period, "step": pa.int64(), "users": pa.int64(), "share": pa.float64()}
        case "retention":
            counts = {"cohort_size": pa.int64(), "period": pa.int64(), "users": pa.int64()}
            return {"cohort": pa.date32(), **counts, "share": pa.float64()}
        case "paths":
            return {"path": pa.list_(pa.string()), "users": pa.int64()}
        case "attribution":
            return {"model": pa.string(), **period, "conversions": pa.float64(), "value": pa.float64()}
        case "frequency":
            counts = {"reach": pa.int64(), "events": pa.int64(), "frequency": pa.int64(), "users": pa.int64()}
            converters = {"exposures": pa.int64(), "converters": pa.int64(), "conversion_rate": pa.float64()}
            return {**counts, "share": pa.float64(), **(converters if query.get("conversion") is not None else {})}
    raise ValueError(f"query type {query['type']!r} has no table form; use Result.rows")


def _expand_row(query_type: str, row: dict[str, Any]) -> Iterator[dict[str, Any]]:
    if query_type == "funnel":
        for step, users in enumerate(row["users"], start=1):
            yield {**row, "step": step, "users": users, "share": _divide(users, row["users"][0])}
    elif query_type == "retention":
        for period, users in enumerate(row["users"]):
            share, is_complete = (
                _divide(users, row["cohort_size"]),
                row["is_complete"] and period < row["complete_periods"],
            )
            yield {**row, "period": period, "users": users, "share": share, "is_complete": is_complete}
    elif query_type == "frequency":
        for index, (users, exposures) in enumerate(zip(row["users"], _count_exposures(row), strict=True)):
            record = {**row, "frequency": index + 1, "users": users, "share": _divide(users, row["reach"])}
            if "converters" in row:
                converters = row["converters"][index]
                record |= {
                    "exposures": exposures,
                    "converters": converters,
                    "conversion_rate": _divide(converters, exposures),
                }
            yield record
    else:
        yield row


def _count_exposures(row: dict[str, Any]) -> list[int]:
    """Return the number of events that were a user's first, second and so on. The last entry includes later ones."""
    counts = [sum(row["users"][index:]) for index in range(len(row["users"]) - 1)]
    return [*counts, row["events"] - sum(counts)]


def _divide(count: int, total: int) -> float | None:
    return count / total if total else None


def _convert_value(value: Any, column_type: pa.DataType) -> Any:
    if column_type == pa.date32():
        return _measure_since_epoch(value).days
    if pa.types.is_timestamp(column_type):
        return _measure_since_epoch(value) // timedelta(microseconds=1)
    return float(value) if value is not None and column_type == pa.float64() else value


def _measure_since_epoch(period: str) -> timedelta:
    """Parse the start of `period`, whose year may lie outside the 1 to 9999 of `datetime`."""
    year_length = period.index("-", 1)
    cycle_count, year = divmod(int(period[:year_length]) - 2000, CALENDAR_CYCLE_YEARS)
    start = datetime.fromisoformat(f"{2000 + year}{period[year_length:]}")
    return start - datetime(1970, 1, 1, tzinfo=start.tzinfo and UTC) + cycle_count * CALENDAR_CYCLE


def _build_group_column(values: list[Any]) -> pa.Array:
    # JSON writes a whole decimal like an integer, so one fraction decides the type of the column.
    return pa.array(values, DECIMAL_TYPE if any(isinstance(value, Decimal) for value in values) else None)


def _are_exact_floats(values: list[Decimal | None]) -> bool:
    return all(value is None or Decimal(str(float(value))) == value for value in values)


def _convert_decimals(table: pa.Table, condition: Callable[[list[Decimal | None]], bool]) -> pa.Table:
    """Return `table` with floats in place of the decimal columns whose values meet `condition`."""
    for index, column in enumerate(table.columns):
        if column.type == DECIMAL_TYPE and condition(values := column.to_pylist()):
            floats = pa.array([_convert_value(value, pa.float64()) for value in values], pa.float64())
            table = table.set_column(index, table.column_names[index], floats)
    return table
