"""A nightly Parquet file with `--timezone` fails if a timestamp property has a time in the repeated hour of any year.

Steps: load an event of December 2026 whose `signed_up_at` is 2025-11-02 01:30, with `--timezone America/New_York`.
Got: the load fails, and asks to add an offset to "2025-11-02T01:30:00Z", which a Parquet column cannot have. One such account
fails the load on every night on which it is active, and no option keeps the row with its value. dad39a8 and b00414c load the file.
Expected: the file loads, as the same rows in CSV do. The upgrade notes name the conversion, but no refusal.
Cause: `respell_label` (crates/formats/src/parse/respell.rs) passes on the error of `convert_local_time`.
Control: the time is 03:30.
"""

from datetime import datetime

import pyarrow as pa
import pyarrow.parquet as pq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    row = {
        "user_id": "ana",
        "timestamp": datetime.fromisoformat("2026-12-01 12:00"),
        "event_type": "view",
        "signed_up_at": datetime.fromisoformat("2025-11-02 03:30" if IS_CONTROL else "2025-11-02 01:30"),
    }
    with Cluster(1) as cluster:
        path = cluster.directory / "night.parquet"
        pq.write_table(pa.Table.from_pylist([row]), path)
        result = cluster.run_command("load", "ads", path, "--timezone", "America/New_York")
        check(result.returncode == 0, result.stderr.strip())


run_case(case)
