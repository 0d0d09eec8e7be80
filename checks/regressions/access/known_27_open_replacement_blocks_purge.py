"""An open range replacement keeps an erased user on disk and exportable.

Steps, with `--snapshot-retention 3s --flush-interval 2s`:
1. Load a user, begin a replacement of an unrelated time range, and erase the user.
2. For 90 s, keep the load active with a `write` request, and poll `purge-status`.
With --control, the open load replaces nothing.

Got: the purge stays pending, and `GET D/export?snapshot=S&part=0&part_count=1` still returns the erased user at the expired
snapshot S. The control completes in about 10 s. The run shows the dependency; that no bound exists follows from the cause.
Expected: the purge completes, or the replacement fails.

Cause: `get_snapshot_floor` (crates/cluster/src/replica/mod.rs) includes `iter_replacement_bases` without the 12-hour limit of
`is_pin_allowed`, and every request to the load restarts its idle timeout.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

DATASET_PATH = "/v1/datasets/ads"
TIMEOUT_SECONDS = 90


def case():
    with Cluster(3, node_options=["--snapshot-retention", "3s", "--flush-interval", "2s"]) as cluster:
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,2026-11-02T09:00:00Z,click\n")
        assert cluster.run_command("load", "ads", events_path).returncode == 0
        snapshot = cluster.query("ads", {"type": "count"})[1]["snapshot"]
        request = {} if IS_CONTROL else {"replace": {"from": "2020-01-01", "to": "2020-01-02"}}
        load_id = cluster.request("POST", f"{DATASET_PATH}/loads", request)[1]["load_id"]
        sequence = cluster.request("POST", f"{DATASET_PATH}/deletions", {"user_ids": ["ana"]})[1]["sequence"]
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while (
            not (status := cluster.request("GET", f"/v1/cluster/purges/{sequence}")[1])["is_complete"]
            and time.monotonic() < deadline
        ):
            cluster.request(
                "PUT", f"{DATASET_PATH}/loads/{load_id}/parts/0", {"attempt": 1, "slice_count": 0, "event_count": 0}
            )
            time.sleep(1)
        export = cluster.request("GET", f"{DATASET_PATH}/export?format=csv&snapshot={snapshot}&part=0&part_count=1")
        check(
            status["is_complete"],
            f"after {TIMEOUT_SECONDS} s the purge is pending ({status['pending_nodes'][:1]}); the export gives {export}",
        )


run_case(case)
