"""`load` silently drops the `event_id` of a pandas Parquet file whose index has consecutive ids, so events count twice.

Steps: send the events 101, 102 and 103 live. Write them with `frame.set_index("event_id").to_parquet(path)`, and load the file.
Got: six events. With ids that are not evenly spaced, the same program gives three. dad39a8 does the same.
Expected: three events, or an error as from Python's `load` of that frame. "A dataset holds each (`user_id`, `timestamp`,
`event_type`, `event_id`) once" (docs/loading.md).
Cause: pandas 3 turns such ids into a named `RangeIndex`, which it stores only in the schema metadata `pandas`. Only the Python
client reads that (`list_named_ranges` in python/src/userseq/_frames.py), and crates/formats/src/arrow does not.
Control: the ids are 101, 102 and 104.
Needs: pandas 3 and pyarrow.
"""

import pandas as pd

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    event_ids = [101, 102, 104 if IS_CONTROL else 103]
    frame = pd.DataFrame({"event_id": event_ids, "user_id": "ana", "timestamp": "2026-11-01", "event_type": "click"})
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        cluster.run_command("ingest", "ads", input=frame.to_csv(index=False), check=True)
        path = cluster.directory / "events.parquet"
        frame.set_index("event_id").to_parquet(path)
        cluster.run_command("load", "ads", path)
        event_count = cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == len(event_ids), f"expected {len(event_ids)} events, got {event_count}")


run_case(case)
