"""Events without `event_id` count twice if a live batch has only midnights in a zoneless timestamp property.

Input: 48 events, two per hour, with the column `hour` = `timestamp.floor("h")`. `client.ingest` sends each hour as one
batch, and `client.load` then loads the same frame as the daily load.
Got: 50 events. The first batch stored `hour` as "2026-11-01", and the load stored "2026-11-01T00:00:00Z".
Expected: 48 events (README: "An acknowledged event is counted exactly once"; docs/python.md: an event that the dataset
already has "is replaced"), or a write that is rejected.
Control: `hour` has the time zone UTC.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    timestamps = pd.date_range("2026-11-01 00:10", periods=48, freq="30min")
    hours = timestamps.floor("h").tz_localize("UTC" if IS_CONTROL else None)
    events = pd.DataFrame({"user_id": "ana", "timestamp": timestamps, "event_type": "impression", "hour": hours})
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.put_dataset("ads", {"hour": "string"})
        try:
            for _, batch in events.groupby("hour"):
                client.ingest("ads", batch.reset_index(drop=True))
            client.load("ads", events)
        except userseq.RequestError:
            check(not IS_CONTROL, "a write of the control was rejected")
            return
        event_count = client.query("ads", userseq.Count()).rows[0]["events"]
        check(event_count == len(events), f"the dataset has {event_count} events, expected {len(events)}")


run_case(case)
