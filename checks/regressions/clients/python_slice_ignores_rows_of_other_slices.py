"""Python's `load` refuses ambiguous text that only a row of another slice settles.

Steps: load a frame of 1,000,002 events whose `timestamp` is the text `01/02/2026` in every row but the last, which has `13/02/2026`.
Got: the first slice is refused as ambiguous. So is a frame with the text `1.250` in one slice and `2.500,75` in another.
Expected: every event, day first: a value "that can be read in two ways is settled by the other rows of its load" (docs/loading.md).
Cause: a node reads each slice as it arrives, by its own rows. It compares the readings of the slices, and does not join their surveys.
Control: the frame has 1,000 events, and is one slice.
"""

import pyarrow as pa
from userseq import Client, Count, RequestError

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT = 1000 if IS_CONTROL else 1_000_002


def case():
    timestamps = ["01/02/2026"] * (ROW_COUNT - 1) + ["13/02/2026"]
    frame = pa.table({"user_id": range(ROW_COUNT), "timestamp": timestamps, "event_type": pa.repeat("buy", ROW_COUNT)})
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        try:
            client.load("ads", frame)
        except RequestError as error:
            assert "01/02/2026" in error.message, error
            check(False, f"the load raised {error}")
        event_count = client.query("ads", Count(from_="2026-02-01")).rows[0]["events"]
        check(event_count == ROW_COUNT, f"February has {event_count} of {ROW_COUNT} events")


run_case(case)
