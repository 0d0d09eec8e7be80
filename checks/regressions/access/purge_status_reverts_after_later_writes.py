"""The purge status of a completed erasure becomes incomplete again after later writes to an unrelated dataset.

Input: erase a user of `ads` and wait for `is_complete`. Then create and drop the dataset `scratch`, and request the
status of the erasure's sequence again.
Got: `"is_complete": false` for some seconds, because "the files of ... dataset N predate the deletion", although that
dataset was created after the deletion. The load alone can do it too: "truncated log segments or staged slices are being
deleted".
Expected: true. docs/python.md: `is_purged` is "Whether the deleted bytes have left every disk."
Control: nothing is written after the erasure.
"""

import json
import time

from harness import IS_CONTROL, Cluster, check, run_case, wait_until


def case():
    with Cluster(node_options=["--snapshot-retention", "1s", "--flush-interval", "1s"]) as cluster:
        events_path = cluster.write_file(
            "events.csv",
            "user_id,timestamp,event_type\nana,2026-11-01T10:00:00Z,click\nben,2026-11-01T10:00:00Z,click\n",
        )
        cluster.run_command("load", "ads", events_path).check_returncode()
        sequence = json.loads(cluster.run_command("erase", "ads", "ana", "--yes").stdout)["sequence"]

        def get_purge_status():
            return cluster.request("GET", f"/v1/cluster/purges/{sequence}")[1]

        wait_until(lambda: get_purge_status()["is_complete"], 180, f"the purge of sequence {sequence}")
        for _ in range(3):
            if not IS_CONTROL:
                cluster.run_command("load", "scratch", events_path).check_returncode()
                cluster.run_command("dataset", "drop", "scratch", "--yes").check_returncode()
            for _ in range(20):
                status = get_purge_status()
                check(status["is_complete"], f"the purge of sequence {sequence} is incomplete again: {status}")
                time.sleep(0.05)


run_case(case)
