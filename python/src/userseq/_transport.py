"""Sends each request to the first node that can serve it. Callers make every request safe to repeat."""

import base64
import json
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from decimal import Decimal
from http import HTTPStatus
from typing import Any

import urllib3

from userseq.errors import RequestError, UnavailableError

CONNECT_TIMEOUT_SECONDS = 3.0
FIRST_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 2.0
# 502 comes from a proxy whose node is down.
RETRYABLE_STATUSES = {429, 502, 503}


class Transport:
    """A connection pool over several nodes. Thread-safe."""

    def __init__(self, urls: Sequence[str], token: str | None, retry_timeout: float) -> None:
        self._urls = [_normalize_url(url, has_token=token is not None) for url in urls]
        self._headers = {} if token is None else {"Authorization": f"Bearer {token.strip()}"}
        self._retry_timeout = retry_timeout
        context = None if token is None else _create_tls_context(token)
        self._pool = urllib3.PoolManager(num_pools=len(urls), maxsize=8, ssl_context=context, retries=False)
        self._preferred_index = 0

    def close(self) -> None:
        self._pool.clear()

    def request_json(
        self, method: str, path: str, body: bytes | None = None, *, headers: Mapping[str, str] = {}, timeout: float
    ) -> dict[str, Any]:
        """Like `request_bytes`, for a JSON response. Fractions become `Decimal`."""
        content = self.request_bytes(method, path, body, headers=headers, timeout=timeout)
        response: dict[str, Any] = json.loads(content, parse_float=Decimal)
        return response

    def request_bytes(
        self, method: str, path: str, body: bytes | None = None, *, headers: Mapping[str, str] = {}, timeout: float
    ) -> bytes:
        """Return the body of the response. `timeout` bounds the wait for one node's answer."""
        deadline = None
        backoff_seconds = FIRST_BACKOFF_SECONDS
        while True:
            failures, retry_after_seconds = [], 0.0
            first_index = self._preferred_index
            for index in [*range(first_index, len(self._urls)), *range(first_index)]:
                try:
                    response = self._pool.request(
                        method,
                        self._urls[index] + path,
                        body=body,
                        headers={**self._headers, **headers},
                        timeout=urllib3.Timeout(connect=CONNECT_TIMEOUT_SECONDS, read=timeout),
                    )
                except urllib3.exceptions.HTTPError as error:
                    failures.append(f"{self._urls[index]}: {error}")
                    continue
                if response.status not in RETRYABLE_STATUSES:
                    self._preferred_index = index
                    if not 200 <= response.status < 300:
                        raise _parse_error(response)
                    return response.data
                failures.append(f"{self._urls[index]}: {_parse_error(response)}")
                retry_after = response.headers.get("Retry-After", "")
                retry_after_seconds = max(retry_after_seconds, int(retry_after) if retry_after.isdigit() else 0)
                if response.status == HTTPStatus.TOO_MANY_REQUESTS:
                    # Asking the next node at once would only add to an overload of the cluster. The retry of a batch
                    # goes there, since retries would otherwise collect on the slowest node.
                    if path.endswith("/events"):
                        self._preferred_index = (index + 1) % len(self._urls)
                    break
            deadline = deadline or time.monotonic() + self._retry_timeout
            delay_seconds = max(retry_after_seconds, backoff_seconds * random.uniform(0.5, 1.0))
            if time.monotonic() + delay_seconds > deadline:
                raise UnavailableError(f"{method} {path} failed on every node: {'; '.join(failures)}")
            time.sleep(delay_seconds)
            backoff_seconds = min(backoff_seconds * 2, MAX_BACKOFF_SECONDS)


def _normalize_url(url: str, *, has_token: bool) -> str:
    """A cluster that issues tokens speaks only TLS, so a token decides the scheme."""
    scheme, _, address = url.strip().rstrip("/").rpartition("://")
    if scheme not in ("", "http", "https") or not address:
        raise ValueError(f"url {url!r} must be HOST:PORT, optionally after http:// or https://")
    return f"{'https' if has_token else scheme or 'http'}://{address}"


def _create_tls_context(token: str) -> ssl.SSLContext:
    """Trust only the cluster's authority, whose certificate is the last part of `token`."""
    try:
        _, _, _, authority = token.strip().split(".")
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.load_verify_locations(cadata=base64.urlsafe_b64decode(authority + "=="))
    except (ValueError, ssl.SSLError):
        raise ValueError("token is not a complete userseq token") from None
    return context


def _parse_error(response: urllib3.BaseHTTPResponse) -> RequestError:
    try:
        error = json.loads(response.data)["error"]
        return RequestError(response.status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):
        text = response.data[:200].decode(errors="replace")
        return RequestError(response.status, "unknown", f"HTTP status {response.status}: {text!r}")
