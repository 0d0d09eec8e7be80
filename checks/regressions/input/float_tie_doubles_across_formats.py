"""A float that lies halfway between its two shortest spellings is read differently from Parquet and from CSV.

Input: one event without `event_id` whose float32 `bid` is 18.1015625, written by `to_parquet` and `to_csv`, and loaded
one after the other.
Got: 2 events, with the bids 18.101563 (Parquet, tie rounded up) and 18.101562 (CSV; NumPy rounds the tie to even).
200,000 rows with a random float32 below 100 and a random float64 below 1e11 gave 27 duplicates.
Expected: 1 event. docs/loading.md: "loading a file twice adds nothing, in whatever format" and "A float is read like its
shortest spelling."
Control: `bid` is 18.1.
"""

import numpy as np
import pandas as pd

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {
            "user_id": ["ana"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "impression",
            "bid": np.array([18.1 if IS_CONTROL else 18.1015625], dtype="float32"),
        }
    )
    with Cluster() as cluster:
        events.to_parquet(cluster.directory / "day.parquet")
        events.to_csv(cluster.directory / "day.csv", index=False)
        for file_name in ("day.parquet", "day.csv"):
            cluster.run_command("load", "ads", cluster.directory / file_name).check_returncode()
        status, response = cluster.query("ads", {"type": "count", "breakdown": ["bid"]})
        assert status == 200, response
        event_count = sum(row["events"] for row in response["rows"])
        check(event_count == 1, f"the dataset has {event_count} events, expected 1: {response['rows']}")


run_case(case)
