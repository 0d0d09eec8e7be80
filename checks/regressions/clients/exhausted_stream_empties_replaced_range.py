"""Repeating a failed Python load of an Arrow stream deletes the replaced day, and loads nothing.

Steps: call `load` with a `RecordBatchReader`, as database drivers return one, a `replace_range` and an `idempotency_key`. It is
refused for a new column. Repeat the call with `add_columns=True`.
Got: the second call succeeds with 0 rows, and the day's events are gone.
Expected: an error, and the events stay. docs/python.md: "A frame is anything that exports Arrow", and a key "makes repeating the
call safe".
Cause: `read_frame` (python/src/userseq/_frames.py) exhausts the stream in the first call. `Client.load` (client.py) then takes it
for an empty frame, and refuses only one without columns.
Control: the frame is a table.
Needs: the Python client.
"""

import contextlib

import pyarrow as pa
from userseq import Client, Count, RequestError

from harness import IS_CONTROL, Cluster, check, run_case

COLUMNS = {"user_id": ["ana", "ben"], "timestamp": ["2026-11-01T10:00:00Z"] * 2, "event_type": ["click"] * 2}


def case():
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.load("ads", pa.table(COLUMNS))
        table = pa.table({**COLUMNS, "cost": [1, 2]})
        frame = table if IS_CONTROL else table.to_reader()
        options = {"replace_range": ("2026-11-01", "2026-11-02"), "idempotency_key": "2026-11-01"}
        for add_columns in (False, True):
            with contextlib.suppress(RequestError, ValueError):
                client.load("ads", frame, add_columns=add_columns, **options)
        event_count = client.query("ads", Count()).rows[0]["events"]
        check(event_count == 2, f"the day has {event_count} events, expected 2")


run_case(case)
