"""A repeated Python load of a Polars stream deletes its `replace_range` and reports success.

Steps: pass `LazyFrame.collect_batches()` to `load` with `replace_range`. The call fails on a new column, so repeat it
with `add_columns=True` and the same object.
Got: a commit of 0 events, and an empty range.
Expected: an error, as for a `pyarrow.RecordBatchReader`, or the frame's rows.
Cause: `read_frame` (python/src/userseq/_frames.py:43) remembers only instances of `pa.RecordBatchReader`.
Control: the second call gets a new stream.
"""

import contextlib

import polars as pl
from userseq import Client, RequestError

from harness import IS_CONTROL, Cluster, check, run_case

REPLACE_RANGE = ("2026-11-01", "2026-11-02")


def case():
    frame = pl.DataFrame({"user_id": ["ana"], "timestamp": ["2026-11-01"], "event_type": ["buy"]})
    corrected_frame = frame.lazy().with_columns(revenue=5)
    with Cluster(1) as cluster:
        client = Client(cluster.urls[0])
        client.load("ads", frame)
        stream = corrected_frame.collect_batches()
        with contextlib.suppress(RequestError):
            client.load("ads", stream, replace_range=REPLACE_RANGE)
        stream = corrected_frame.collect_batches() if IS_CONTROL else stream
        with contextlib.suppress(ValueError):
            client.load("ads", stream, replace_range=REPLACE_RANGE, add_columns=True)
        event_count = client.read_events("ads").num_rows
        check(event_count == 1, f"the range has {event_count} events instead of 1")


run_case(case)
