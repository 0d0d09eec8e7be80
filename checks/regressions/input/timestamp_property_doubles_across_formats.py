"""One frame that is loaded as Parquet and as CSV counts twice if it has a timestamp property and no `event_id`.

Input: two events with the property `installed_at` = 2026-10-30 08:00:00 UTC, written by `to_parquet` and `to_csv`, and
loaded one after the other.
Got: 4 events. Parquet stores "2026-10-30T08:00:00Z", and CSV stores "2026-10-30 08:00:00+00:00".
Expected: 2 events, whether the second load replaces them or is rejected. docs/loading.md: "loading a file twice adds
nothing, in whatever format" and "Other timestamp properties become RFC 3339 text in UTC."
Control: the frame has no `installed_at`.
"""

import pandas as pd

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben"],
            "timestamp": pd.Timestamp("2026-11-01 10:00Z"),
            "event_type": "click",
            "cost": [0.25, 1.5],
        }
    )
    if not IS_CONTROL:
        events["installed_at"] = pd.Timestamp("2026-10-30 08:00Z")
    with Cluster() as cluster:
        events.to_parquet(cluster.directory / "day.parquet")
        events.to_csv(cluster.directory / "day.csv", index=False)
        cluster.run_command("load", "ads", cluster.directory / "day.parquet").check_returncode()
        cluster.run_command("load", "ads", cluster.directory / "day.csv")
        status, response = cluster.query("ads", {"type": "count"})
        assert status == 200, response
        event_count = response["rows"][0]["events"]
        check(event_count == 2, f"the dataset has {event_count} events, expected 2")


run_case(case)
