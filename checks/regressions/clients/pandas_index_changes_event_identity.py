"""The index of a pandas frame is lost or becomes a property, and the same events then count twice.

Input 1: `events.set_index("event_id")` with the ids 1, 2, 3, which pandas 3 stores as a named RangeIndex. Other ids, such
as 1, 2, 4, are loaded from the index.
Input 2: `pd.concat(frames, keys=...)` of events without ids, which has an unnamed MultiIndex.
Each is loaded into a new dataset, and then loaded again with the default index.
Got: 6 events instead of 3 in both. Input 1 lost `event_id` without an error. Input 2 has the property
`__index_level_1__`, although `__index_level_0__` is skipped.
Expected: 3 events, or a first load that is rejected. docs/python.md: an event that the dataset already has "is replaced".
Control: the ids are 1, 2, 4, and `concat` has no `keys`.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {"user_id": ["ana", "ben", "cho"], "timestamp": pd.Timestamp("2026-11-01 10:00"), "event_type": "click"}
    )
    index = pd.Index([1, 2, 4], name="event_id") if IS_CONTROL else pd.RangeIndex(1, 4, name="event_id")
    concatenated = pd.concat([events[2:], events[:2]], keys=None if IS_CONTROL else ["web", "app"])
    frame_pairs = {
        "named_index": (events.set_axis(index), events.assign(event_id=list(index))),
        "multi_index": (concatenated, events),
    }
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        event_counts = {}
        for dataset_name, (indexed_frame, plain_frame) in frame_pairs.items():
            try:
                client.load(dataset_name, indexed_frame)
            except (TypeError, ValueError, userseq.RequestError):
                check(not IS_CONTROL, f"the load of {dataset_name} was rejected")
            client.load(dataset_name, plain_frame)
            event_counts[dataset_name] = client.query(dataset_name, userseq.Count()).rows[0]["events"]
        check(set(event_counts.values()) == {3}, f"event counts are {event_counts}, expected 3 in each")


run_case(case)
