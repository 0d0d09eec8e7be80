"""A keyed Python `load` gets 409 for a frame that equals the first one, if other bytes lie behind its nulls.

Steps: a job sets a sentinel in an `Int64` column to null, saves the frame as Parquet, and loads it with a key. The next run reads the
saved frame, which `equals` the first, and repeats the load.
Got: `conflict: the idempotency key was used for load 2, whose input differs; use a new key`.
Expected: the first commit. The key "makes repeating the call safe across runs" (docs/python.md).
Cause: `fingerprint_table` (python/src/userseq/_frames.py:125) hashes the Arrow buffers, whose null slots are undefined.
Control: the second run has the first frame itself.
"""

import pandas as pd
from userseq import Client, RequestError

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    frame = pd.DataFrame({"user_id": ["ana", "ben"], "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"})
    frame["age"] = pd.array([30, -1], dtype="Int64")
    frame.loc[frame["age"] < 0, "age"] = pd.NA
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        frame.to_parquet(cluster.directory / "day.parquet")
        commit = client.load("ads", frame, idempotency_key="2026-11-01")
        repeated_frame = frame if IS_CONTROL else pd.read_parquet(cluster.directory / "day.parquet")
        assert repeated_frame.equals(frame)
        try:
            assert client.load("ads", repeated_frame, idempotency_key="2026-11-01") == commit
        except RequestError as error:
            check(False, f"repeating the load of an equal frame raised {error}")


run_case(case)
