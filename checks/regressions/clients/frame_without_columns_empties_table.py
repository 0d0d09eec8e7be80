"""A frame without any column replaces a table by an empty one, and with `replace_range` deletes the whole range.

Steps: a job builds `pandas.DataFrame(records)` from a source that returned nothing, which has no columns. It passes that to
`put_table` for an existing user table, and to `load` with `replace_range`.
Got: both succeed. The table has no rows or columns, so every query that names `crm.tier` gets 400, and the day's events are gone.
Expected: an error, and no change. "The key column has the name of the key" (docs/tables.md), and `user_id`, `timestamp` and
`event_type` are required (docs/loading.md). `userseq table put`, `userseq load` and the workbench refuse an empty file (WB22).
Cause: `check_header` (crates/formats/src/binding.rs:229) accepts an empty header, for one Parquet part among others, and neither
`put_table` nor `load` (python/src/userseq/client.py) checks that the only input has its required columns.
Control: the frame has one unrelated column, and is refused.
"""

import contextlib

import pandas as pd
from userseq import Client, Count, RequestError

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    empty_frame = pd.DataFrame([], columns=["other"]) if IS_CONTROL else pd.DataFrame([])
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.load("ads", pd.DataFrame([{"user_id": "ana", "timestamp": "2026-11-01 10:00", "event_type": "click"}]))
        client.put_table("ads", "crm", pd.DataFrame([{"user_id": "ana", "tier": "gold"}]), key="user_id")
        with contextlib.suppress(RequestError, ValueError):
            client.put_table("ads", "crm", empty_frame, key="user_id")
        with contextlib.suppress(RequestError, ValueError):
            client.load("ads", empty_frame, replace_range=("2026-11-01", "2026-11-02"))
        [table], event_count = client.list_tables("ads"), client.query("ads", Count()).rows[0]["events"]
        check(table.row_count == 1 and event_count == 1, f"the dataset has {table} and {event_count} of 1 events")


run_case(case)
