"""Client for userseq: exact funnels, retention, paths and attribution over per-user event sequences."""

from userseq.client import Client
from userseq.datasets import Commit, Dashboard, Dataset, ParseOptions, Report, Schedule, Table
from userseq.errors import DeliveryError, RequestError, TruncatedResultError, UnavailableError, UserseqError
from userseq.matchers import Buckets, Condition, Event, Exclusion, Extract, Property, Step, Touch, UserFilter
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
    Sample,
    Users,
)
from userseq.result import Result

__all__ = [
    "Attribution",
    "Buckets",
    "Client",
    "Commit",
    "Condition",
    "Count",
    "Dashboard",
    "Dataset",
    "DeliveryError",
    "Event",
    "Exclusion",
    "Extract",
    "Frequency",
    "Funnel",
    "HoldConstant",
    "ParseOptions",
    "Paths",
    "PositionWeights",
    "Producer",
    "Property",
    "Query",
    "Report",
    "RequestError",
    "Result",
    "Retention",
    "Sample",
    "Schedule",
    "Step",
    "Table",
    "Touch",
    "TruncatedResultError",
    "UnavailableError",
    "UserFilter",
    "Users",
    "UserseqError",
]
