"""Rows without an id that differ only after the sixth decimal place merge, in the times of an earlier release's own such rows.

Steps: restore the sample backup of release 0.2.0, which has clicks with a revenue on 1 and 2 November. Send two live batches,
each with one click of another user at the time of the first click, with the revenues 0.0000121 and 0.0000124.
Got: both are acknowledged, and the dataset has 1 such click.
Expected: 2 clicks, as in a new dataset.
Cause: the dataset records the rows that the release may have rounded only by event type and time range.
Control: the clicks are of 5 November.
"""

import subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case

SAMPLE_PATH = Path(__file__).parents[3] / "crates/userseq/tests/samples/decimals-0.2.0.tar.gz"


def case() -> None:
    with Cluster(1) as cluster:
        subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", cluster.directory, "backup"], check=True)
        cluster.run_command("restore", "ads", cluster.directory / "backup").check_returncode()
        timestamp = f"2026-11-0{5 if IS_CONTROL else 1}T10:00:00Z"
        for revenue in ("0.0000121", "0.0000124"):
            content = f"user_id,timestamp,event_type,revenue\ncho,{timestamp},click,{revenue}\n"
            status, body = cluster.request("POST", "/v1/datasets/ads/events", content, {"Content-Type": "text/csv"})
            assert status == 200, body
        row = cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]})[1]["rows"][0]
        check(row["events"] == 6, f"expected the 4 restored and 2 acknowledged events, got {row}")


run_case(case)
