"""Client for userseq: exact funnels, retention, paths and attribution over per-user event sequences."""

from userseq.client import Client, Commit, Dataset
from userseq.errors import DeliveryError, RequestError, TruncatedResultError, UnavailableError, UserseqError
from userseq.matchers import Condition, Event, Exclusion, Property, Step, Touch, UserFilter
from userseq.producer import Producer
from userseq.queries import (
    Attribution,
    Count,
    Frequency,
    Funnel,
    HoldConstant,
    Paths,
    PositionWeights,
    Query,
    Retention,
)
from userseq.result import Result

__all__ = [
    "Attribution",
    "Client",
    "Commit",
    "Condition",
    "Count",
    "Dataset",
    "DeliveryError",
    "Event",
    "Exclusion",
    "Frequency",
    "Funnel",
    "HoldConstant",
    "Paths",
    "PositionWeights",
    "Producer",
    "Property",
    "Query",
    "RequestError",
    "Result",
    "Retention",
    "Step",
    "Touch",
    "TruncatedResultError",
    "UnavailableError",
    "UserFilter",
    "UserseqError",
]
