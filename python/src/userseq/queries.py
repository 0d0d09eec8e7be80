"""The analyses. Each field is the JSON field of the same name; `None` leaves it at the server's default."""

from collections.abc import Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from decimal import Decimal
from typing import Any, ClassVar, Literal, TypeAlias

from userseq._json import FLATTENED, convert_to_fields, encode_json
from userseq.matchers import Buckets, Duration, Event, Exclusion, Extract, Instant, Step, Touch, UserFilter

Interval: TypeAlias = Literal["hour", "day", "week", "month"]
Model: TypeAlias = Literal["first_touch", "last_touch", "linear", "time_decay", "position_based", "shapley", "markov"]


@dataclass(frozen=True)
class Sample:
    """Asks for the users behind the number at the JSON pointer `cell` of the selected `rows`, less that at `minus`."""

    cell: str
    _: KW_ONLY
    rows: Sequence[Mapping[str, Any]] | None = None
    minus: str | None = None
    limit: int | None = None


@dataclass(frozen=True, kw_only=True)
class Query:
    """The fields of every analysis. Dates and naive datetimes are in `timezone`; `to` is exclusive."""

    type: ClassVar[str]
    from_: Instant | None = None
    to: Instant | None = None
    timezone: str | None = None
    user_filters: Sequence[UserFilter] | None = None
    computed: Sequence[Extract | Buckets] | None = None
    sample: Sample | None = None
    limit: int | None = None
    min_snapshot: int | None = None
    snapshot: int | None = None
    timeout: Duration | None = None
    cache: bool | None = None
    # JSON fields that a newer server knows and this client does not.
    extra_fields: Mapping[str, Any] | None = field(default=None, metadata=FLATTENED)

    def to_dict(self) -> dict[str, Any]:
        return {"type": self.type, **convert_to_fields(self)}

    def to_json(self) -> str:
        """Return the text that `userseq query` and the HTTP interface take."""
        return encode_json(self.to_dict())


@dataclass(frozen=True)
class Count(Query):
    """Counts events and their distinct users, and sums the property `sum`."""

    type = "count"
    events: Event | None = None
    _: KW_ONLY
    breakdown: Sequence[str] | None = None
    interval: Interval | None = None
    sum: str | None = None
    measures: Sequence[str] | None = None
    first_time: bool | None = None


@dataclass(frozen=True)
class HoldConstant:
    """Requires consecutive `steps` of a funnel (counted from 1; by default all) to share a value of `property`."""

    property: str
    steps: Sequence[int] | None = None


@dataclass(frozen=True)
class Funnel(Query):
    """Counts the users who reach each of `steps`, in order, within `window` of the first."""

    type = "funnel"
    steps: Sequence[Event | Step]
    _: KW_ONLY
    window: Duration | None = None
    breakdown: Sequence[str] | None = None
    interval: Interval | None = None
    exclude: Sequence[Exclusion] | None = None
    hold_constant: HoldConstant | None = None
    order: Literal["sequential", "adjacent", "any"] | None = None
    attempts: Literal["all", "first"] | None = None
    breakdown_step: int | None = None
    time_to_convert: bool | Sequence[Duration] | None = None
    first_time: bool | None = None


@dataclass(frozen=True)
class Retention(Query):
    """Groups users by the period of their first `start` event, and counts those with a `return_` in each later one."""

    type = "retention"
    start: Event
    return_: Event
    _: KW_ONLY
    interval: Interval | None = None
    periods: int | None = None
    mode: Literal["on", "on_or_after"] | None = None
    rolling: bool | None = None
    first_time: bool | None = None
    breakdown: Sequence[str] | None = None


@dataclass(frozen=True)
class Paths(Query):
    """Counts the sequences of labels that follow, or precede, each user's first `anchor` event."""

    type = "paths"
    anchor: Event
    _: KW_ONLY
    direction: Literal["forward", "backward"] | None = None
    events: Event | None = None
    label: str | None = None
    depth: int | None = None
    window: Duration | None = None
    collapse_repeats: bool | None = None
    end: Event | None = None
    idle_gap: Duration | None = None
    flows: int | None = None
    first_time: bool | None = None


@dataclass(frozen=True)
class PositionWeights:
    """The shares of the first and the last touch under the model `position_based`."""

    first: float | Decimal
    last: float | Decimal


@dataclass(frozen=True)
class Attribution(Query):
    """Shares each `conversion`, and its property `value`, among the `touches` before it."""

    type = "attribution"
    conversion: Event
    touches: Sequence[Touch]
    _: KW_ONLY
    value: str | None = None
    models: Sequence[Model] | None = None
    breakdown: Sequence[str] | None = None
    conversion_breakdown: Sequence[str] | None = None
    half_life: Duration | None = None
    reset_on_conversion: bool | None = None
    match_property: str | None = None
    position_weights: PositionWeights | None = None
    rank_by: Literal["conversions", "value"] | None = None
    interval: Interval | None = None


@dataclass(frozen=True)
class Frequency(Query):
    """Counts users by their number of `events` before their first `conversion`, and the converters among them."""

    type = "frequency"
    events: Event | None = None
    _: KW_ONLY
    conversion: Event | None = None
    max_frequency: int | None = None
    breakdown: Sequence[str] | None = None


@dataclass(frozen=True)
class Users(Query):
    """Lists the users who have the most `events`. As the query of an audience, it selects all who have any."""

    type = "users"
    events: Event | None = None
