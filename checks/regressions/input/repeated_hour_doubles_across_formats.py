"""A row whose time property is in a repeated or skipped hour counts twice if it is loaded as Parquet and then as CSV.

Steps: with --timezone America/New_York, load one row without an id as Parquet, with `ordered_at` as a timestamp without a
zone. Then load the same row as CSV.
Got: for 2026-11-01 01:30 and 2026-03-08 02:30 both loads commit, and the event counts twice.
Expected: one event. The second load is refused for any other hour, in the other order, and before commit 8749ba4f
(docs/loading.md: Rows that were read in another way).
Cause: `respell_label` (crates/formats/src/parse/respell.rs) converts such a time with the offset from before the change,
but `list_zoned_readings` (crates/formats/src/parse/timestamp.rs) uses `parse_timestamp`, which has no reading for it.
Control: the times are three hours later.
Needs: pyarrow.
"""

from datetime import datetime, timedelta

import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    counts = []
    with Cluster(1) as cluster:
        for name, text in [("repeated", "2026-11-01 01:30"), ("skipped", "2026-03-08 02:30")]:
            local_time = datetime.fromisoformat(text) + timedelta(hours=3 * IS_CONTROL)
            row = {"user_id": "ana", "timestamp": "2026-11-02T10:00:00Z", "event_type": "buy", "ordered_at": local_time}
            parquet_path = cluster.directory / f"{name}.parquet"
            pyarrow.parquet.write_table(pyarrow.Table.from_pylist([row]), parquet_path)
            csv_path = cluster.write_file(f"{name}.csv", f"{','.join(row)}\n{','.join(map(str, row.values()))}\n")
            for path in (parquet_path, csv_path):
                result = cluster.run_command("load", name, path, "--timezone", "America/New_York")
                assert result.returncode == 0 or "would duplicate" in result.stderr, result.stderr
            counts.append(cluster.query(name, {"type": "count"})[1]["rows"][0]["events"])
    check(counts == [1, 1], f"one event in each of two datasets counts as {counts}")


run_case(case)
