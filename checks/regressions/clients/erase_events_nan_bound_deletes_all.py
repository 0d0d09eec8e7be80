"""`erase_events` with NaN as `start` and `end` deletes the matches of all time.

Steps: a job erases the clicks of the days in a frame of corrections, with `start=days.min()` and `end=days.max()`,
where `days = frame["timestamp"].dt.date`. One night the frame is empty, so pandas gives NaN for both.
Got: the call succeeds and all 30 clicks are gone. `numpy.datetime64("NaT")` has the same effect.
Expected: an error and no deletion, as for `pandas.NaT`, and as `load(replace_range=...)` gives for the same two values.
Cause: `encode_json` (python/src/userseq/_json.py) writes NaN as `null`, which is meant for properties, and the server
reads a null bound as unbounded. The `from_` and `to` of a query pass through the same function.
Control: the frame has two rows, and the one click between their days is deleted.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    timestamps = pd.date_range("2026-11-01 10:00", periods=30, freq="D")
    events = pd.DataFrame({"user_id": "ana", "timestamp": timestamps, "event_type": "click"})
    days = events[: 2 if IS_CONTROL else 0]["timestamp"].dt.date
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        try:
            client.erase_events("ads", userseq.Event("click"), start=days.min(), end=days.max())
        except (TypeError, ValueError, userseq.RequestError):
            check(not IS_CONTROL, "the deletion of the control was rejected")
        event_count, expected_count = client.query("ads", userseq.Count()).rows[0]["events"], 29 if IS_CONTROL else 30
        check(
            event_count == expected_count,
            f"start={days.min()}, end={days.max()}: {event_count} events remain, expected {expected_count}",
        )


run_case(case)
