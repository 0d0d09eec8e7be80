"""The Python client stores the events of a sorted Arrow table under the wrong users.

Steps:
1. Write a pandas frame with the index `user_id` and the ids 1, 2 and 3 to Parquet. That `RangeIndex` is only metadata.
2. Read it with pyarrow, sort it by `timestamp`, which keeps the metadata, and `load` it.
   With --control, the ids are 1, 2 and 4, so the index is a column.

Got: the load succeeds, and user 1 has the purchase of user 3.
Expected: each user has their own event, or the load is refused for its missing `user_id`, as by release 0.3.0.

Cause: `convert_index` (python/src/userseq/_frames.py) builds the column from the pandas metadata of any table. That
describes the order of the rows only if the argument is a pandas frame itself.
Needs: the Python packages `userseq` and `pandas`.
"""

import pandas as pd
import pyarrow.parquet as pq
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    expected = {1: "click", 2: "view", 4 if IS_CONTROL else 3: "purchase"}
    timestamps = pd.to_datetime(["2026-11-03", "2026-11-02", "2026-11-01"])
    frame = pd.DataFrame({"user_id": list(expected), "timestamp": timestamps, "event_type": list(expected.values())})
    with Cluster(node_count=1) as cluster:
        client, path = userseq.Client(cluster.urls), cluster.directory / "events.parquet"
        frame.set_index("user_id").to_parquet(path)
        try:
            client.load("ads", pq.read_table(path).sort_by("timestamp"))
        except (ValueError, userseq.RequestError):
            assert not IS_CONTROL
            return
        stored = {int(row["user_id"]): row["event_type"] for row in client.read_events("ads").to_pylist()}
        check(stored == expected, f"the events by user are {stored}, expected {expected}")


run_case(case)
