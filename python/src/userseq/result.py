"""The answer to a query, and its conversion to tables with one number per cell."""

from __future__ import annotations

from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field
from datetime import date, datetime
from decimal import Decimal
from typing import TYPE_CHECKING, Any

import pyarrow as pa

if TYPE_CHECKING:
    import pandas
    import polars

DECIMAL_TYPE = pa.decimal128(38, 6)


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
    def lag_seconds(self) -> float:
        return float(self.response["lag_seconds"])

    @property
    def truncated(self) -> bool:
        """Whether `limit` removed rows."""
        return bool(self.response["truncated"])

    def to_arrow(self) -> pa.Table:
        """Return one row per group and step, period, path, model or frequency. The metadata has the watermark."""
        records = [record for row in self.rows for record in _expand_row(self.query["type"], row)]
        return self._build_table(_get_column_types(self.query), records)

    def time_to_convert_to_arrow(self) -> pa.Table:
        """Return one row per group, period and bucket of a funnel's `time_to_convert`."""
        if self.query.get("time_to_convert") in (None, False):
            raise ValueError("the query has no time_to_convert")
        records = [
            {**row, **row["time_to_convert"], **bucket, "share": _divide(bucket["users"], row["users"][-1])}
            for row in self.rows
            for bucket in row["time_to_convert"]["buckets"]
        ]
        bucket_types = {"below_seconds": pa.float64(), "users": pa.int64(), "share": pa.float64()}
        column_types = {**_get_period_type(self.query), **bucket_types, "mean_seconds": pa.float64()}
        return self._build_table(column_types, records)

    def _build_table(self, column_types: dict[str, pa.DataType], records: list[dict[str, Any]]) -> pa.Table:
        breakdown = self.query.get("breakdown") or []
        columns = {}
        for index, name in enumerate([breakdown] if isinstance(breakdown, str) else breakdown):
            column_name = f"group_{name}" if name in (*column_types, "snapshot") else name
            columns[column_name] = _build_group_column([record["group"][index] for record in records])
        for name, column_type in column_types.items():
            columns[name] = pa.array([_convert_value(record[name], column_type) for record in records], column_type)
        columns["snapshot"] = pa.array([self.snapshot] * len(records), pa.int64())
        return pa.table(columns, metadata={"snapshot": str(self.snapshot), "watermark": self.response["watermark"]})

    def to_pandas(self) -> pandas.DataFrame:
        """Like `to_arrow`, with decimals as floats. `attrs` has the snapshot and the watermark."""
        table = self.to_arrow()
        fields = [column.with_type(pa.float64()) if column.type == DECIMAL_TYPE else column for column in table.schema]
        frame: pandas.DataFrame = table.cast(pa.schema(fields)).to_pandas(date_as_object=False)
        frame.attrs = {"snapshot": self.snapshot, "watermark": self.response["watermark"]}
        return frame

    def to_polars(self) -> polars.DataFrame:
        """Like `to_arrow`."""
        import polars

        return polars.DataFrame(self.to_arrow())


def _get_period_type(query: Mapping[str, Any]) -> dict[str, pa.DataType]:
    return {"period": pa.date32()} if query.get("interval") else {}


def _get_column_types(query: Mapping[str, Any]) -> dict[str, pa.DataType]:
    period = _get_period_type(query)
    match query["type"]:
        case "count":
            total = {"sum": DECIMAL_TYPE} if query.get("sum") else {}
            return {**period, "events": pa.int64(), "users": pa.int64(), **total}
        case "funnel":
            return {**period, "step": pa.int64(), "users": pa.int64(), "share": pa.float64()}
        case "retention":
            counts = {"cohort_size": pa.int64(), "period": pa.int64(), "users": pa.int64()}
            return {"cohort": pa.date32(), **counts, "share": pa.float64(), "is_complete": pa.bool_()}
        case "paths":
            return {"path": pa.list_(pa.string()), "users": pa.int64()}
        case "attribution":
            return {"model": pa.string(), **period, "conversions": pa.float64(), "value": pa.float64()}
        case "frequency":
            counts = {"reach": pa.int64(), "events": pa.int64(), "frequency": pa.int64(), "users": pa.int64()}
            converters = {"converters": pa.int64(), "conversion_rate": pa.float64()}
            return {**counts, "share": pa.float64(), **(converters if query.get("conversion") is not None else {})}
    raise ValueError(f"query type {query['type']!r} has no table form; use Result.rows")


def _expand_row(query_type: str, row: dict[str, Any]) -> Iterator[dict[str, Any]]:
    if query_type == "funnel":
        for step, users in enumerate(row["users"], start=1):
            yield {**row, "step": step, "users": users, "share": _divide(users, row["users"][0])}
    elif query_type == "retention":
        for period, users in enumerate(row["users"]):
            share, is_complete = _divide(users, row["cohort_size"]), period < row["complete_periods"]
            yield {**row, "period": period, "users": users, "share": share, "is_complete": is_complete}
    elif query_type == "frequency":
        for index, users in enumerate(row["users"]):
            record = {**row, "frequency": index + 1, "users": users, "share": _divide(users, row["reach"])}
            if "converters" in row:
                converters = row["converters"][index]
                record |= {"converters": converters, "conversion_rate": _divide(converters, users)}
            yield record
    else:
        yield row


def _divide(count: int, total: int) -> float | None:
    return count / total if total else None


def _convert_value(value: Any, column_type: pa.DataType) -> Any:
    if column_type == pa.date32():
        return date.fromisoformat(value)
    return float(value) if isinstance(value, Decimal) and column_type == pa.float64() else value


def _build_group_column(values: list[Any]) -> pa.Array:
    # JSON writes a whole decimal like an integer, so one fraction decides the type of the column.
    return pa.array(values, DECIMAL_TYPE if any(isinstance(value, Decimal) for value in values) else None)
