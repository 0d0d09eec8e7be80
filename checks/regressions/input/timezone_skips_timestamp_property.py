"""`--timezone` does not apply to a Parquet property without a zone, which is then stored as a wrong instant in UTC.

Steps: load a Parquet file whose `timestamp` and `click_time` are both 10:00 without a zone, with `--timezone America/New_York`.
Got: the event is at 15:00Z, and its `click_time` is "2026-11-02T10:00:00Z", five hours early.
Expected: "2026-11-02T15:00:00Z". docs/loading.md: `--timezone` is the "zone of times without an offset", and such timestamps
"become RFC 3339 text in UTC".
Cause: `Cell::to_text` (crates/formats/src/parse/cell.rs) appends `Z` to a `LocalTimestamp` without converting it.
Control: both columns have the zone.
Needs: pyarrow.
"""

from datetime import datetime
from zoneinfo import ZoneInfo

import pyarrow as pa
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, run_case

ZONE = "America/New_York"


def case():
    with Cluster(1) as cluster:
        times = [datetime(2026, 11, 2, 10, tzinfo=ZoneInfo(ZONE) if IS_CONTROL else None)]
        table = pa.table({"user_id": ["ana"], "timestamp": times, "event_type": ["install"], "click_time": times})
        pyarrow.parquet.write_table(table, cluster.directory / "events.parquet")
        cluster.run_command("load", "ads", cluster.directory / "events.parquet", "--timezone", ZONE).check_returncode()
        [row] = cluster.query("ads", {"type": "timeline", "user_id": "ana"})[1]["rows"]
        check(row["properties"]["click_time"] == row["timestamp"], f"one local time became two instants: {row}")


run_case(case)
