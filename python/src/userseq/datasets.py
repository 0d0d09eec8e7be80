"""The descriptions of datasets and their parts, and the options and acknowledgements of writes."""

from dataclasses import dataclass, field
from datetime import datetime, timedelta
from typing import Any, Literal, Required, TypeAlias, TypedDict

PropertyType: TypeAlias = Literal["string", "integer", "decimal", "boolean", "unknown"]


class ParseOptions(TypedDict, total=False):
    """Overrides of a dataset's parse settings, for one write."""

    decimal_separator: Literal["point", "comma"]
    date_order: Literal["dmy", "mdy"]
    timestamp_rounding: Literal["round", "truncate"]
    float_labels: Literal["integer", "text", "verbatim"]
    date_labels: Literal["date", "text"]
    zero_padding: Literal["allow", "refuse"]


class Timetable(TypedDict, total=False):
    """The due times of a schedule: `start`, which is now by default, and each multiple of `every` after it."""

    every: Required[timedelta | str]
    start: datetime | str
    timezone: str


@dataclass(frozen=True)
class Commit:
    """The acknowledgement of a write. `event_count` counts all its rows, and the other counts say what became of them.

    A live batch has only `conflict_count`. `conflict` names two rows of a load that conflict.
    """

    sequence: int
    event_count: int
    conflict_count: int = 0
    inserted_count: int | None = None
    replaced_count: int | None = None
    duplicate_count: int | None = None
    conflict: str | None = None


@dataclass(frozen=True)
class Dataset:
    name: str
    properties: dict[str, PropertyType]
    event_order: list[str]
    time_to_live: timedelta | None = None
    key: list[str] = field(default_factory=list)
    append: bool = False
    parse_settings: dict[str, Any] = field(default_factory=dict)


@dataclass(frozen=True)
class Table:
    """A lookup table, or with the key `user_id` a user table or an audience."""

    name: str
    key: str
    columns: dict[str, PropertyType]
    row_count: int
    owner: str | None = None


@dataclass(frozen=True)
class Report:
    """A saved query."""

    name: str
    owner: str
    query: dict[str, Any]
    has_link: bool
    parameters: dict[str, list[str]] = field(default_factory=dict)


@dataclass(frozen=True)
class Dashboard:
    """A named list of reports."""

    name: str
    owner: str
    reports: list[str]


@dataclass(frozen=True)
class Schedule:
    """A task that the cluster runs at fixed times. `last_error` is that of the run that was due at `last_due_at`."""

    name: str
    owner: str
    definition: dict[str, Any]
    next_due_at: datetime
    last_due_at: datetime | None
    last_error: str | None
