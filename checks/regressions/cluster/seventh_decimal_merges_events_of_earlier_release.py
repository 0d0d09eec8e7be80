"""A dataset of an earlier release merges events without `event_id` that differ only after the sixth decimal place.

Steps: restore the sample backup of release 0.2.0. Send two live batches, each with one bid of one user in one second,
with the revenues 0.0000121 and 0.0000124.
Got: both are acknowledged, and the dataset has 1 bid.
Expected: 2 bids, as in a new dataset.
Cause: such a dataset compares decimals to 6 places, so that a reload matches the rows that 0.2.0 rounded.
Control: the revenues differ in the sixth place.
"""

import subprocess
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case

SAMPLE_PATH = Path(__file__).parents[3] / "crates/userseq/tests/samples/decimals-0.2.0.tar.gz"


def case():
    with Cluster() as cluster:
        subprocess.run(["tar", "-xzf", SAMPLE_PATH, "-C", cluster.directory, "backup"], check=True)
        result = cluster.run_command("restore", "ads", cluster.directory / "backup")
        assert result.returncode == 0, result.stderr
        for revenue in ("0.0000121", "0.0000134" if IS_CONTROL else "0.0000124"):
            content = f"user_id,timestamp,event_type,revenue\nana,2026-11-01T10:00:00Z,bid,{revenue}\n"
            status, body = cluster.request("POST", "/v1/datasets/ads/events", content, {"Content-Type": "text/csv"})
            assert status == 200, body
        query = {"type": "count", "events": {"event": "bid"}, "min_snapshot": body["sequence"]}
        row = cluster.query("ads", query)[1]["rows"][0]
        check(row["events"] == 2, f"expected 2 acknowledged events, got {row}")


run_case(case)
