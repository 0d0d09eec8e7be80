"""Sends single events as live batches.

Invariant: an event that `send` accepted is either acknowledged or listed in a `DeliveryError`. The first call of any
thread raises that error. So do the next call of the thread that sent the event, and each `flush` that waited for it.
"""

import itertools
import json
import multiprocessing.util
import os
import secrets
import sys
import threading
import time
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, Self

from userseq._events import encode_event
from userseq.errors import DeliveryError


@dataclass(eq=False)
class _Failures:
    """The failed events that one thread, or any, has yet to be told of."""

    # By the index of the event among all that the producer took.
    lines: dict[int, str] = field(default_factory=dict)
    cause: Exception | None = None
    last_error: DeliveryError | None = None

    def add_line(self, index: int, line: str, cause: Exception) -> None:
        self.lines[index], self.cause = line, self.cause or cause


class _ThreadState(threading.local):
    def __init__(self) -> None:
        self.failures = _Failures()


class Producer:
    """Batches events and commits them in order from a background thread. Thread-safe.

    `Client.create_producer` creates it. Use it in a `with` block or call `close`. Otherwise it is closed when the
    process exits, and a failure is only printed. Only the process that created it can use it.
    """

    def __init__(self, commit_batch: Callable[[bytes], int], batch_size: int, linger_seconds: float) -> None:
        if batch_size < 1:
            raise ValueError(f"batch_size must be at least 1, not {batch_size}")
        self._commit_batch = commit_batch
        self._batch_size = batch_size
        self._linger_seconds = float(linger_seconds)
        # The three highest bits are the kind of the source.
        self._source_id, self._event_numbers = 1 << 63 | secrets.randbits(61), itertools.count()
        self._process_id = os.getpid()
        # Guards every attribute below.
        self._condition = threading.Condition()
        # Each with the failures of the thread that sent it.
        self._lines: list[tuple[str, _Failures]] = []
        self._batch_deadline = 0.0
        self._accepted_count = 0
        self._settled_count = 0
        self._sequence: int | None = None
        self._unreported_failures = _Failures()
        self._thread_state = _ThreadState()
        self._flushing_threads: set[_Failures] = set()
        self._is_closed = False
        threading.Thread(target=self._commit_batches, name="userseq-producer", daemon=True).start()
        self._finalizer = self._register_finalizer()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_details: object) -> None:
        self.close()

    def send(self, event: Mapping[str, Any]) -> None:
        """Buffer `event`, waiting while a full batch is queued.

        Each event is numbered in the field `_generated_id`, so identical events without `event_id` all count, and one
        that is resent from a `DeliveryError` counts once. If an earlier batch failed, this raises that error, whose
        `events` end with `event`.
        """
        self._check_process()
        line = encode_event(event, f"{self._source_id:x}-{next(self._event_numbers)}")
        with self._condition:
            self._condition.wait_for(lambda: len(self._lines) < self._batch_size or self._is_closed)
            if self._is_closed:
                raise ValueError("the producer is closed")
            self._raise_failure(line)
            if not self._lines:
                # A `forkserver` child clears the finalizers after it has imported the main module.
                if not self._finalizer.still_active():
                    self._finalizer = self._register_finalizer()
                self._batch_deadline = time.monotonic() + self._linger_seconds
            self._lines.append((line, self._thread_state.failures))
            self._accepted_count += 1
            if len(self._lines) in (1, self._batch_size):
                self._condition.notify_all()

    def flush(self) -> int | None:
        """Wait until every event sent so far is acknowledged. Return the last batch's sequence, for `min_snapshot`."""
        self._check_process()
        with self._condition:
            expected_count, self._batch_deadline = self._accepted_count, 0.0
            self._condition.notify_all()
            failures = self._thread_state.failures
            # Another thread may raise these while this one waits.
            failures.lines |= self._unreported_failures.lines
            failures.cause = failures.cause or self._unreported_failures.cause
            self._flushing_threads.add(failures)
            try:
                self._condition.wait_for(lambda: self._settled_count >= expected_count)
            finally:
                self._flushing_threads.remove(failures)
            self._raise_failure()
            return self._sequence

    def close(self) -> None:
        """Flush, and stop the background thread. In a forked child it does nothing."""
        if os.getpid() != self._process_id:
            return
        self._finalizer.cancel()
        pending_error, last_error = sys.exception(), self._thread_state.failures.last_error
        with self._condition:
            self._is_closed = True
            try:
                self.flush()
            except DeliveryError as error:
                if last_error is None or pending_error is not last_error:
                    raise
                # In a `with` or `finally` block, this error replaces the one that is propagating.
                raise DeliveryError(last_error.events + error.events, error.__cause__ or error) from error.__cause__

    def _register_finalizer(self) -> "multiprocessing.util.Finalize[None]":
        # Unlike `atexit`, this also runs at the end of a forked `multiprocessing` child.
        return multiprocessing.util.Finalize(None, self._close_at_exit, exitpriority=0)

    def _close_at_exit(self) -> None:
        # A `multiprocessing` child may run its finalizers before it waits for its threads.
        if _list_running_threads():
            _ClosingThread(self).start()
            self.flush()
        else:
            self.close()

    def _check_process(self) -> None:
        if os.getpid() != self._process_id:
            raise RuntimeError(f"the producer belongs to process {self._process_id}; create another after a fork")

    def _raise_failure(self, *refused_lines: str) -> None:
        failures, unreported = self._thread_state.failures, self._unreported_failures
        if cause := failures.cause or unreported.cause:
            lines = [line for _, line in sorted((failures.lines | unreported.lines).items())]
            events = [json.loads(line, parse_float=Decimal) for line in (*lines, *refused_lines)]
            self._unreported_failures = _Failures()
            failures.lines, failures.cause, failures.last_error = {}, None, DeliveryError(events, cause)
            raise failures.last_error from cause

    def _take_batch(self) -> list[tuple[str, _Failures]]:
        """Wait for the next batch; an empty one means that the producer is closed."""
        with self._condition:
            self._condition.wait_for(lambda: self._lines or self._is_closed)
            while 0 < len(self._lines) < self._batch_size and time.monotonic() < self._batch_deadline:
                self._condition.wait(min(self._batch_deadline - time.monotonic(), threading.TIMEOUT_MAX / 2))
            lines, self._lines = self._lines, []
            self._condition.notify_all()
            return lines

    def _commit_batches(self) -> None:
        while lines := self._take_batch():
            sequence, failure = None, None
            try:
                sequence = self._commit_batch("\n".join(line for line, _ in lines).encode())
            except Exception as error:  # The caller's thread raises it.
                failure = error
            with self._condition:
                self._sequence = sequence or self._sequence
                if failure:
                    for index, (line, sender) in enumerate(lines, start=self._settled_count):
                        for failures in (self._unreported_failures, sender, *self._flushing_threads):
                            failures.add_line(index, line, failure)
                self._settled_count += len(lines)
                self._condition.notify_all()


class _ClosingThread(threading.Thread):
    """Closes a producer once the process waits for no other kind of thread."""

    def __init__(self, producer: Producer) -> None:
        super().__init__(name="userseq-producer-close", daemon=False)
        self._producer = producer

    def run(self) -> None:
        while threads := _list_running_threads():
            threads[0].join()
        self._producer.close()


def _list_running_threads() -> list[threading.Thread]:
    """Return the other threads that keep the process from exiting, except those that only close a producer."""
    threads = [thread for thread in threading.enumerate() if not thread.daemon and thread.is_alive()]
    return [
        thread
        for thread in threads
        if thread is not threading.current_thread() and not isinstance(thread, _ClosingThread)
    ]
