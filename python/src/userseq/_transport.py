"""Sends each request to the first node that can serve it. Callers make every request safe to repeat."""

import base64
import contextvars
import functools
import json
import os
import random
import ssl
import time
from collections.abc import Callable, Iterator, Mapping, Sequence
from decimal import Decimal
from http import HTTPStatus
from typing import Any

import urllib3

from userseq.errors import RequestError, UnavailableError

CONNECT_TIMEOUT_SECONDS = 3.0
# The timeout of a socket covers one whole write, so a body is written in chunks of this size.
CHUNK_BYTES = 64 << 10
FIRST_BACKOFF_SECONDS = 0.05
MAX_BACKOFF_SECONDS = 2.0
# 502 comes from a proxy whose node is down.
RETRYABLE_STATUSES = {429, 502, 503}
# A node that neither reads nor responds is probed at this interval, and left if only other nodes answer the probe.
PROBE_INTERVAL_SECONDS = 0.5
PROBE_TIMEOUT_SECONDS = 2.0

# Returns whether the node of the current request should be left.
_current_probe: contextvars.ContextVar[Callable[[], bool] | None] = contextvars.ContextVar("probe", default=None)


class _ProbingConnection(urllib3.connection.HTTPConnection):
    """Stops waiting for a write or a response once `_current_probe` returns true."""

    def connect(self) -> None:
        timeout = self.timeout
        if _current_probe.get() and isinstance(timeout, int | float):
            # The longer timeout of an upload is for its writes. A paused node does not answer a TLS handshake.
            self.timeout = min(timeout, CONNECT_TIMEOUT_SECONDS)
        try:
            super().connect()
        finally:
            self.timeout = timeout

    def send(self, data: Any) -> None:
        is_unresponsive, sock, timeout = _current_probe.get(), self.sock, self.timeout
        if not (is_unresponsive and sock and isinstance(timeout, int | float)):
            return super().send(data)
        remaining_bytes, deadline = memoryview(data), time.monotonic() + timeout
        sock.settimeout(min(PROBE_INTERVAL_SECONDS, timeout))
        try:
            while remaining_bytes:
                try:
                    remaining_bytes = remaining_bytes[sock.send(remaining_bytes) :]
                except TimeoutError:
                    if time.monotonic() >= deadline:
                        raise
                    if is_unresponsive() and not urllib3.util.wait_for_write(sock, 0):
                        raise ConnectionError("the node answers no health check") from None
        finally:
            sock.settimeout(timeout)

    def getresponse(self) -> urllib3.HTTPResponse:  # type: ignore[override]
        if (is_unresponsive := _current_probe.get()) and isinstance(self.timeout, int | float) and self.sock:
            deadline = time.monotonic() + self.timeout
            while not urllib3.util.wait_for_read(
                self.sock, max(0, min(PROBE_INTERVAL_SECONDS, deadline - time.monotonic()))
            ):
                if time.monotonic() >= deadline:
                    raise TimeoutError
                if is_unresponsive() and not urllib3.util.wait_for_read(self.sock, 0):
                    raise ConnectionError("the node answers no health check")
        return super().getresponse()


class _ProbingTlsConnection(_ProbingConnection, urllib3.connection.HTTPSConnection):
    pass


class _ProbingPool(urllib3.HTTPConnectionPool):
    ConnectionCls = _ProbingConnection


class _ProbingTlsPool(urllib3.HTTPSConnectionPool):
    ConnectionCls = _ProbingTlsConnection


class Transport:
    """A connection pool over several nodes. Thread-safe."""

    def __init__(self, urls: Sequence[str], token: str | None, retry_timeout: float) -> None:
        self._urls = [_normalize_url(url, has_token=token is not None) for url in urls]
        self._headers = {} if token is None else {"Authorization": f"Bearer {token.strip()}"}
        self._retry_timeout = retry_timeout
        self._tls_context = None if token is None else _create_tls_context(token)
        # By process id: processes that shared a connection after a fork would read each other's responses.
        self._pools: dict[int, urllib3.PoolManager] = {}
        self._preferred_index = 0

    def close(self) -> None:
        self._get_pool().clear()

    def request_json(
        self, method: str, path: str, body: bytes | None = None, *, headers: Mapping[str, str] = {}, timeout: float
    ) -> dict[str, Any]:
        """Like `fetch_response`, for a JSON response. Fractions become `Decimal`."""
        content = self.fetch_response(method, path, body, headers=headers, timeout=timeout).data
        response: dict[str, Any] = json.loads(content, parse_float=Decimal)
        return response

    def fetch_response(
        self, method: str, path: str, body: bytes | None = None, *, headers: Mapping[str, str] = {}, timeout: float
    ) -> urllib3.BaseHTTPResponse:
        """Return the successful response. `timeout` bounds the wait for one node's answer."""
        deadline = None
        backoff_seconds = FIRST_BACKOFF_SECONDS
        while True:
            failures, retry_after_seconds = [], 0.0
            first_index = self._preferred_index
            for index in [*range(first_index, len(self._urls)), *range(first_index)]:
                context = contextvars.copy_context()
                if len(self._urls) > 1:
                    context.run(_current_probe.set, functools.partial(self._is_unresponsive, self._urls[index]))
                try:
                    response = context.run(self._send_request, method, self._urls[index] + path, body, headers, timeout)
                except urllib3.exceptions.HTTPError as error:
                    failures.append(f"{self._urls[index]}: {error}")
                    continue
                if response.status not in RETRYABLE_STATUSES:
                    self._preferred_index = index
                    if not 200 <= response.status < 300:
                        raise _parse_error(response)
                    return response
                failures.append(f"{self._urls[index]}: {_parse_error(response)}")
                retry_after = response.headers.get("Retry-After", "")
                retry_after_seconds = max(retry_after_seconds, int(retry_after) if retry_after.isdigit() else 0)
                if response.status == HTTPStatus.TOO_MANY_REQUESTS:
                    # Asking the next node at once would only add to an overload of the cluster. The retry goes there,
                    # since a node may be overloaded alone, except for a query: those share one queue.
                    if not path.endswith("/query"):
                        self._preferred_index = (index + 1) % len(self._urls)
                    break
            deadline = deadline or time.monotonic() + self._retry_timeout
            delay_seconds = max(retry_after_seconds, backoff_seconds * random.uniform(0.5, 1.0))
            if time.monotonic() + delay_seconds > deadline:
                raise UnavailableError(f"{method} {path} failed on every node: {'; '.join(failures)}")
            time.sleep(delay_seconds)
            backoff_seconds = min(backoff_seconds * 2, MAX_BACKOFF_SECONDS)

    def _is_unresponsive(self, url: str) -> bool:
        """Return whether the node at `url` fails a health check that another node passes."""
        if self._passes_health_check(url):
            return False
        return any(self._passes_health_check(other_url) for other_url in self._urls if other_url != url)

    def _passes_health_check(self, url: str) -> bool:
        try:
            # In an empty context, the probe is not probed itself.
            contextvars.Context().run(
                self._get_pool().request, "GET", f"{url}/v1/health", timeout=PROBE_TIMEOUT_SECONDS
            )
        except urllib3.exceptions.HTTPError:
            return False
        return True

    def _get_pool(self) -> urllib3.PoolManager:
        if os.getpid() not in self._pools:
            pool = urllib3.PoolManager(len(self._urls), maxsize=8, ssl_context=self._tls_context, retries=False)
            pool.pool_classes_by_scheme = {"http": _ProbingPool, "https": _ProbingTlsPool}
            self._pools.setdefault(os.getpid(), pool)
        return self._pools[os.getpid()]

    def _send_request(
        self, method: str, url: str, body: bytes | None, headers: Mapping[str, str], timeout: float
    ) -> urllib3.BaseHTTPResponse:
        is_upload = body is not None and len(body) > CHUNK_BYTES
        response = self._get_pool().request(
            method,
            url,
            body=body and _split_body(body),
            headers={**self._headers, **headers, **({"Content-Length": str(len(body))} if body else {})},
            # urllib3 also applies the connect timeout to each write of the request.
            timeout=urllib3.Timeout(connect=timeout if is_upload else CONNECT_TIMEOUT_SECONDS, read=timeout),
        )
        # http.client takes the end of the stream as the end of the headers.
        if not response.data and response.headers.get("Content-Length") != "0":
            raise urllib3.exceptions.ProtocolError("the connection closed within the headers of the response")
        return response


def _split_body(body: bytes) -> Iterator[bytes]:
    return (body[start : start + CHUNK_BYTES] for start in range(0, len(body), CHUNK_BYTES))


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
