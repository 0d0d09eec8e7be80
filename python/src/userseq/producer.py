"""Sends single events as live batches.

Invariant: an event that `send` accepted is either acknowledged or listed in exactly one `DeliveryError`.
"""

import atexit
import json
import threading
import time
import uuid
from collections.abc import Callable, Mapping
from decimal import Decimal
from typing import Any, Self

from userseq._json import encode_json
from userseq.errors import DeliveryError


class Producer:
    """Batches events and commits them in order from a background thread. Thread-safe.

    `Client.create_producer` creates it. Use it in a `with` block or call `close`. Otherwise it is closed when the
    interpreter exits, and a failure is only printed.
    """

    def __init__(self, commit_batch: Callable[[bytes], int], batch_size: int, linger_seconds: float) -> None:
        if batch_size < 1:
            raise ValueError(f"batch_size must be at least 1, not {batch_size}")
        self._commit_batch = commit_batch
        self._batch_size = batch_size
        self._linger_seconds = linger_seconds
        # Guards every attribute below.
        self._condition = threading.Condition()
        self._lines: list[str] = []
        self._batch_deadline = 0.0
        self._accepted_count = 0
        self._settled_count = 0
        self._sequence: int | None = None
        self._failed_lines: list[str] = []
        self._failure: Exception | None = None
        self._is_closed = False
        threading.Thread(target=self._commit_batches, name="userseq-producer", daemon=True).start()
        atexit.register(self.close)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()

    def send(self, event: Mapping[str, Any]) -> None:
        """Buffer `event`, waiting while a full batch is queued.

        An event without `event_id` gets a random one, so that two identical events both count whichever batches they
        fall in. If an earlier batch failed, this raises `DeliveryError`, whose `events` end with `event`.
        """
        line = encode_json({**event, "event_id": uuid.uuid4()} if event.get("event_id") in (None, "") else event)
        with self._condition:
            self._condition.wait_for(lambda: len(self._lines) < self._batch_size or self._is_closed)
            if self._is_closed:
                raise ValueError("the producer is closed")
            if self._failure:
                self._failed_lines.append(line)
                self._raise_failure()
            if not self._lines:
                self._batch_deadline = time.monotonic() + self._linger_seconds
            self._lines.append(line)
            self._accepted_count += 1
            if len(self._lines) in (1, self._batch_size):
                self._condition.notify_all()

    def flush(self) -> int | None:
        """Wait until every event sent so far is acknowledged. Return the last batch's sequence, for `min_snapshot`."""
        with self._condition:
            expected_count, self._batch_deadline = self._accepted_count, 0.0
            self._condition.notify_all()
            self._condition.wait_for(lambda: self._settled_count >= expected_count)
            self._raise_failure()
            return self._sequence

    def close(self) -> None:
        """Flush, and stop the background thread."""
        atexit.unregister(self.close)
        with self._condition:
            self._is_closed = True
            self.flush()

    def _raise_failure(self) -> None:
        if failure := self._failure:
            events = [json.loads(line, parse_float=Decimal) for line in self._failed_lines]
            self._failure, self._failed_lines = None, []
            raise DeliveryError(events, failure) from failure

    def _take_batch(self) -> list[str]:
        """Wait for the next batch; an empty one means that the producer is closed."""
        with self._condition:
            self._condition.wait_for(lambda: self._lines or self._is_closed)
            while 0 < len(self._lines) < self._batch_size and time.monotonic() < self._batch_deadline:
                self._condition.wait(self._batch_deadline - time.monotonic())
            lines, self._lines = self._lines, []
            self._condition.notify_all()
            return lines

    def _commit_batches(self) -> None:
        while lines := self._take_batch():
            sequence, failure = None, None
            try:
                sequence = self._commit_batch("\n".join(lines).encode())
            except Exception as error:  # The caller's thread raises it.
                failure = error
            with self._condition:
                self._sequence = sequence or self._sequence
                self._failure = self._failure or failure
                self._failed_lines += lines if failure else []
                self._settled_count += len(lines)
                self._condition.notify_all()
