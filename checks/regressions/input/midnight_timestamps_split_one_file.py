"""One value of a timestamp property is stored in two spellings, depending on its row index in the file.

Input: one Parquet file of 200,000 events in time order from 00:00, with the zoneless column
`hour` = `timestamp.floor("h")`. `userseq load`, then a count with `breakdown: ["hour"]`.
Got: the hour 00:00 is two groups, "2026-11-01" (65,536 events) and "2026-11-01T00:00:00Z" (24,464).
Expected: three groups of 90,000, 90,000 and 20,000 events, as `groupby("hour")` gives. docs/loading.md makes dates of
"timestamps without a zone that are all midnights", which this column is not, and says that a value "is settled by the
rest of its file". The rule is applied to each decoded batch of 65,536 rows.
Control: the events begin at 01:00.
"""

import numpy as np
import pandas as pd

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    timestamps = pd.date_range("2026-11-01 01:00" if IS_CONTROL else "2026-11-01 00:00", periods=200_000, freq="40ms")
    events = pd.DataFrame(
        {
            "user_id": np.arange(len(timestamps)) % 5000,
            "timestamp": timestamps,
            "event_type": "impression",
            "hour": timestamps.floor("h"),
        }
    )
    with Cluster() as cluster:
        events.to_parquet(cluster.directory / "day.parquet")
        process = cluster.run_command("load", "ads", cluster.directory / "day.parquet")
        check(process.returncode == 0, f"load failed: {process.stderr}")
        status, response = cluster.query("ads", {"type": "count", "breakdown": ["hour"]})
        assert status == 200, response
        event_counts = {row["group"][0]: row["events"] for row in response["rows"]}
        expected_counts = sorted(events.groupby("hour").size())
        check(
            sorted(event_counts.values()) == expected_counts,
            f"events by hour are {event_counts}, expected groups of {expected_counts}",
        )


run_case(case)
