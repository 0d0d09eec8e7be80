"""A repeated erasure writes the user id to the Raft log again, and purge-status stays complete.

Steps: erase a user with an idempotency key, wait for the purge, and repeat the request.
Expected: no file has the id while the purge is complete.
Cause: the early return in crates/catalog/src/state/deletions.rs:224 does not raise `redacted_index`.
Control: the request is not repeated.
"""

import json
import time

from harness import IS_CONTROL, Cluster, check, run_case

USER_ID = "qZxKwVjYpLmTbR"


def find_files(cluster):
    paths = []
    for path in (cluster.directory / "cluster").glob("node-*/**/*"):
        try:
            if path.is_file() and USER_ID.encode() in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory / "cluster")))
        except FileNotFoundError:
            pass
    return sorted(paths)


def check_repeated_erasure():
    with Cluster(3, node_options=["--snapshot-retention", "3s", "--flush-interval", "2s"]) as cluster:
        path = cluster.write_file(
            "events.csv",
            f"user_id,timestamp,event_type\n{USER_ID},2026-11-02T09:00:00Z,click\nana,2026-11-02T09:00:00Z,click\n",
        )
        assert cluster.run_command("load", "ads", path).returncode == 0
        for _ in range(1 if IS_CONTROL else 2):
            status, body = cluster.request(
                "POST",
                "/v1/datasets/ads/deletions",
                {"user_ids": [USER_ID]},
                {"Idempotency-Key": "request-1", "Content-Type": "application/json"},
            )
            assert status == 200, body
            process = cluster.run_command("purge-status", body["sequence"], "--wait", "--format", "json")
            assert json.loads(process.stdout)["is_complete"]
        time.sleep(15)
        paths = find_files(cluster)
        check(not paths, f"purge-status is complete, but these files have the user id: {paths}")


run_case(check_repeated_erasure)
