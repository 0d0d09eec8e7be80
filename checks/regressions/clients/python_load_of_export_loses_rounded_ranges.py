"""Rounded events of release 0.2.0 that `Client.load` moves to a new dataset are duplicated by a reload of their file.

Steps: export the sample backup of release 0.2.0 as Parquet, and load it as an Arrow table into a new dataset. Load a row with the
revenue 1.0000001, which that release stored as the sample's first event.
Got: 5 events.
Expected: 4 events. Two rows that are appended to the table, and differ only in the seventh decimal place, must still both count.
Cause: the client ignored the rounded ranges in the table's metadata.
Control: `userseq load` loads the export.
"""

from decimal import Decimal

import pyarrow
import pyarrow.parquet
import userseq
from export_loads import HEADER, create_rounded_export

from harness import IS_CONTROL, Cluster, check, run_case


def case() -> None:
    with Cluster(1) as cluster:
        export_path, client = create_rounded_export(cluster), userseq.Client(cluster.urls[0])
        table = pyarrow.concat_tables(map(pyarrow.parquet.read_table, sorted(export_path.glob("*.parquet"))))
        if IS_CONTROL:
            cluster.run_command("load", "new", export_path).check_returncode()
        else:
            client.load("new", table)
        path = cluster.write_file("day.csv", f"{HEADER}ann,2026-11-01T10:00:00Z,click,1.0000001\n")
        cluster.run_command("load", "new", path).check_returncode()
        event_count = cluster.query("new", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == 4, f"the reload left {event_count} events, expected 4")

        row = next(row for row in table.to_pylist() if row["revenue"] == 1 and row["event_id"] is None)
        rows = [{**row, "revenue": Decimal(revenue)} for revenue in ("0.0000121", "0.0000122")]
        table = pyarrow.concat_tables([table, pyarrow.Table.from_pylist(rows, table.schema)])
        inserted_count = client.load("extended", table).inserted_count
        check(inserted_count == 6, f"the extended table gave {inserted_count} events, expected 6")
        # A dataset that has had a write takes no ranges, and still takes the rows.
        assert client.load("extended", table.slice(0, 4)).inserted_count == 0


run_case(case)
