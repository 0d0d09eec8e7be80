"""A keyed load or batch of 0.3.0 whose `event_id` is a `RangeIndex` is refused when it is repeated after the upgrade.

Steps: send such a Parquet file to release 0.3.0 as a keyed load and a keyed batch. Upgrade, and repeat both.
Result: both fail, although they are stored. The error first advises `reset_index()`, which gives them other identities.
Expected: the first commit (docs/cli.md: load; docs/http-api.md: Live batches).
Cause: an undone fix (journal/bugs/bug-parquet-range-index-loses-event-ids.md) refused the input before the key was looked up.
Control: the ids are a column.
"""

import pandas as pd

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

HEADERS = {"Content-Type": "application/vnd.apache.parquet", "Idempotency-Key": "batch-7f3a91c2"}


def send_writes(cluster, path):
    exit_code = cluster.run_command("load", "ads", path, "--idempotency-key", "night").returncode
    return exit_code, cluster.request("POST", "/v1/datasets/ads/events", path.read_bytes(), HEADERS)[0]


def run_test():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        columns = {"user_id": ["a", "b"], "timestamp": "2026-01-01T00:00:00Z", "event_type": "click"}
        frame = pd.DataFrame(columns, index=pd.RangeIndex(1, 3, name="event_id"))
        path = cluster.directory / "events.parquet"
        (frame.reset_index() if IS_CONTROL else frame).to_parquet(path)
        assert send_writes(cluster, path) == (0, 200)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        exit_code, status = send_writes(cluster, path)
        check((exit_code, status) == (0, 200), f"the repeated load exits with {exit_code}, and the batch gets {status}")


run_case(run_test)
