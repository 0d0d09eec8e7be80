"""The reload check skips times in a Parquet or Arrow string column, and times in CSV that are not ISO, so a reload doubles events.

Steps: load a Parquet file whose property `due` is a timestamp, without an `event_id`. Then load the same row with `due` as text: as the
Parquet string `2026-03-13 10:00:00` (a cast to string), and, into another dataset, as the CSV field `3/13/2026 10:00` (a spreadsheet).
Got: both loads exit with 0, and each dataset has two events. In the opposite order both are refused.
Expected: a refusal, for "From another format: another spelling of the same time" (docs/loading.md).
Cause: the column-wise copy of Arrow strings (`convert_strings`, crates/formats/src/arrow/convert.rs) records no respelling, and
`RespellingLog::add_text` (crates/formats/src/respellings.rs) records one only if the text starts with an ISO date.
Control: both repetitions are CSV with `2026-03-13 10:00:00`.
Needs: pyarrow.
"""

import datetime

import pyarrow
import pyarrow.parquet

from harness import IS_CONTROL, Cluster, check, run_case

TIMESTAMP = "2026-02-01T09:00:00Z"


def write_parquet(cluster, name, due):
    table = pyarrow.table({"user_id": ["ana"], "timestamp": [TIMESTAMP], "event_type": ["order"], "due": [due]})
    pyarrow.parquet.write_table(table, cluster.directory / name)
    return cluster.directory / name


def write_csv(cluster, name, due):
    return cluster.write_file(name, f"user_id,timestamp,event_type,due\nana,{TIMESTAMP},order,{due}\n")


def case():
    with Cluster(1) as cluster:
        first_path = write_parquet(cluster, "first.parquet", datetime.datetime(2026, 3, 13, 10, tzinfo=datetime.UTC))
        paths = {
            "parquet_string": write_parquet(cluster, "second.parquet", "2026-03-13 10:00:00"),
            "spreadsheet": write_csv(cluster, "second.csv", "3/13/2026 10:00"),
        }
        event_counts = {}
        for dataset, path in paths.items():
            assert cluster.run_command("load", dataset, first_path).returncode == 0
            cluster.run_command(
                "load", dataset, write_csv(cluster, "iso.csv", "2026-03-13 10:00:00") if IS_CONTROL else path
            )
            event_counts[dataset] = cluster.query(dataset, {"type": "count"})[1]["rows"][0]["events"]
        check(set(event_counts.values()) == {1}, f"one event is stored as {event_counts}")


run_case(case)
