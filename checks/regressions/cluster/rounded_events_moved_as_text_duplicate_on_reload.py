"""Rounded events of release 0.2.0 that are moved to a new dataset as CSV are duplicated by a reload of their file.

Steps: restore the sample backup of release 0.2.0, export it as CSV, and load that into a new dataset. Load a row with the
revenue 1.0000001, which that release stored as the sample's first event.
Got: 5 events.
Expected: 4 events, as in the restored dataset.
Cause: only Parquet and Arrow record where a dataset compares decimals to six places.
Control: the export is Parquet.
"""

import subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case

SAMPLE_PATH = Path(__file__).parents[3] / "crates/userseq/tests/samples/decimals-0.2.0.tar.gz"


def case() -> None:
    with Cluster(1) as cluster:
        subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", cluster.directory, "backup"], check=True)
        export_path = cluster.directory / "export"
        content = "user_id,timestamp,event_type,revenue\nann,2026-11-01T10:00:00Z,click,1.0000001\n"
        cluster.run_command("restore", "old", cluster.directory / "backup").check_returncode()
        cluster.run_command("export", "old", export_path).check_returncode()
        if not IS_CONTROL:
            status, text = cluster.request("GET", "/v1/datasets/old/export?format=csv")
            assert status == 200, text
            export_path = cluster.write_file("export.csv", text)
        for path in (export_path, cluster.write_file("day.csv", content)):
            cluster.run_command("load", "new", path).check_returncode()
        row = cluster.query("new", {"type": "count"})[1]["rows"][0]
        check(row["events"] == 4, f"the reload left {row}, expected 4 events")


run_case(case)
