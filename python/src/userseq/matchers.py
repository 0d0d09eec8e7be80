"""The parts of a query that select events and users."""

from collections.abc import Iterable, Sequence
from dataclasses import KW_ONLY, dataclass, field
from datetime import date, datetime, timedelta
from decimal import Decimal
from typing import TypeAlias

from userseq._json import FLATTENED, convert_to_builtin, list_items

Scalar: TypeAlias = str | int | float | Decimal | bool
# A `timedelta`, or text such as "90s", "12h" or "30d".
Duration: TypeAlias = timedelta | str
# A `date`, a `datetime`, or text in RFC 3339. A query also takes a relative time such as "today-7d".
Instant: TypeAlias = date | str


@dataclass(frozen=True)
class Condition:
    """A test of one property. The methods of `Property` build it."""

    property: str
    op: str
    value: Scalar | Sequence[Scalar] | None = None

    def __post_init__(self) -> None:
        for value in self.value if isinstance(self.value, list | tuple) else [self.value]:
            if isinstance(convert_to_builtin(value), datetime | timedelta):
                raise TypeError(
                    f"property {self.property!r} is compared as text, so {value!r} cannot be its value; pass the "
                    'stored spelling, such as "2026-03-01", "2026-03-01T10:00:00Z" or "PT90S"'
                )


@dataclass(frozen=True)
class Property:
    """A property, or `event_type`. Null passes only `ne`, `not_in` and `is_null`."""

    name: str

    def eq(self, value: Scalar) -> Condition:
        return Condition(self.name, "eq", value)

    def ne(self, value: Scalar) -> Condition:
        return Condition(self.name, "ne", value)

    def lt(self, value: Scalar) -> Condition:
        return Condition(self.name, "lt", value)

    def le(self, value: Scalar) -> Condition:
        return Condition(self.name, "le", value)

    def gt(self, value: Scalar) -> Condition:
        return Condition(self.name, "gt", value)

    def ge(self, value: Scalar) -> Condition:
        return Condition(self.name, "ge", value)

    def is_in(self, values: Iterable[Scalar]) -> Condition:
        return Condition(self.name, "in", _list_values(values))

    def not_in(self, values: Iterable[Scalar]) -> Condition:
        return Condition(self.name, "not_in", _list_values(values))

    def contains(self, text: str) -> Condition:
        return Condition(self.name, "contains", text)

    def starts_with(self, text: str) -> Condition:
        return Condition(self.name, "starts_with", text)

    def matches(self, regex: str) -> Condition:
        """The regular expression is not anchored."""
        return Condition(self.name, "regex", regex)

    def is_null(self) -> Condition:
        return Condition(self.name, "is_null")

    def is_not_null(self) -> Condition:
        return Condition(self.name, "is_not_null")


def _list_values(values: Iterable[Scalar]) -> list[Scalar]:
    # A string is iterable too, and would silently become its characters.
    return [values] if isinstance(values, str) else list_items(values)


@dataclass(frozen=True)
class Event:
    """Matches the events of one or several types, or of any type, that pass all the conditions of `where`.

    With `any`, an event must also match at least one of those.
    """

    event: str | Sequence[str] | None = None
    where: Sequence[Condition] | None = None
    any: Sequence["Event"] | None = None


@dataclass(frozen=True)
class UserFilter:
    """Keeps the users whose number of matches in the query's range is within the bounds; by default at least one.

    With `from_` or `to`, matches are counted in that range instead. With `audience` or `not_audience`, only the events
    of the users in or outside that audience match.
    """

    event: Event = field(default=Event(), metadata=FLATTENED)
    _: KW_ONLY
    min_count: int | None = None
    max_count: int | None = None
    from_: Instant | None = None
    to: Instant | None = None
    audience: str | None = None
    not_audience: str | None = None


@dataclass(frozen=True)
class Extract:
    """Computes the property `name`: the first capture group of the regex `extract` in `property`, or its match."""

    name: str
    property: str
    extract: str


@dataclass(frozen=True)
class Buckets:
    """Computes the property `name`: the interval between the increasing `buckets` that holds `property`."""

    name: str
    property: str
    buckets: Sequence[int | float | Decimal]


@dataclass(frozen=True)
class Step:
    """A step of a funnel that must happen at most `within` after the previous one."""

    event: Event = field(metadata=FLATTENED)
    within: Duration


@dataclass(frozen=True)
class Exclusion:
    """Forbids matches between step `after_step` of a funnel, counted from 1, and the next step."""

    event: Event = field(metadata=FLATTENED)
    after_step: int


@dataclass(frozen=True)
class Touch:
    """The events that can receive credit for a conversion at most `lookback` later; by default 30 days.

    A conversion takes only the touches of the highest `priority` that it has any of.
    """

    event: Event = field(metadata=FLATTENED)
    lookback: Duration | None = None
    priority: int | None = None
