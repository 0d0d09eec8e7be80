"""One Python `load` stores the text `1.250` as 1.25 in some rows and as 1250 in others, depending on the size of the frame.

Steps: `revenue` is a `decimal`. A frame of 1,000,002 events, as `pandas.read_csv` gives for a German file, has that column as
text: `1.250` in its first row, and `1.250` and `2.500,75` in its last two.
Got: the load succeeds, and the revenues are 1.25, 1250 and 2500.75. For the same reason `01/02/2026` in a text `timestamp` is
refused as ambiguous although a later row has `13/02/2026`, with the advice `--date-order`, which Python lacks.
Expected: 1250 twice, as from the same rows in a smaller frame, or an error. "A value is never guessed: one that can be read in two ways
is settled by the other rows of its load" (docs/loading.md), to which docs/python.md refers for the columns of a frame.
Cause: `_stage_table` (python/src/userseq/client.py) cuts the frame at a million rows or 32 MiB, and a node settles each slice by
its own rows. Nothing compares the readings of the slices, as `load-add` does for parts.
Control: the frame has 1,000 events, and is one slice.
"""

import pyarrow as pa
from userseq import Client, Count, Event, Property, RequestError

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT = 1000 if IS_CONTROL else 1_000_002


def case():
    frame = pa.table(
        {
            "user_id": range(ROW_COUNT),
            "timestamp": pa.repeat(1_790_000_000, ROW_COUNT),
            "event_type": pa.repeat("purchase", ROW_COUNT),
            "revenue": ["1.250", *[None] * (ROW_COUNT - 3), "1.250", "2.500,75"],
        }
    )
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("ads", {"revenue": "decimal"})
        try:
            client.load("ads", frame)
        except RequestError as error:
            assert error.code in ("invalid_request", "conflict") and not IS_CONTROL, error
            return
        rows = client.query("ads", Count(Event(where=[Property("revenue").is_not_null()]), breakdown=["revenue"])).rows
        counts = {str(row["group"][0]): row["events"] for row in rows}
        check(counts == {"1250": 2, "2500.75": 1}, f"the events per revenue are {counts}, expected 1250 twice")


run_case(case)
