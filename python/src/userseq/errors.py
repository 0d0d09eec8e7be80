"""The exceptions of the client, grouped by what the caller should do next."""

from typing import Any


class UserseqError(Exception):
    """The base of every error that the client raises."""


class RequestError(UserseqError):
    """A node refused the request. `code` is the error code of the HTTP interface, such as `invalid_request`."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(f"{code}: {message}")
        self.status = status
        self.code = code
        self.message = message


class UnavailableError(UserseqError):
    """No node served the request within `retry_timeout`. A write may or may not have been committed."""


class TruncatedResultError(UserseqError):
    """The default `limit` removed groups from a result, so sums over its table would be too low."""


class DeliveryError(UserseqError):
    """A producer could not commit `events`. They carry `_generated_id`, so sending them again adds no duplicates."""

    def __init__(self, events: list[dict[str, Any]], cause: BaseException) -> None:
        super().__init__(f"{len(events)} events were not acknowledged: {cause}")
        self.events = events
