"""The repeat of a batch of release 0.3.0 adds its events to a dataset that this release dropped and created again.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) commits a batch with a key, drops the dataset and creates it again. It then completes an
erasure, which makes the catalog write a checkpoint. Upgrade, and repeat the batch. With --control, the upgrade precedes the drop.

Got: 200 with a new sequence, so the dropped events are back.
Expected: 409 (docs/http-api.md).

Cause: only the id of the dropped dataset finds the key. `record_predecessor` (crates/catalog/src/state/predecessors.rs) keeps that id
when the drop is applied, but a drop in a checkpoint of 0.3.0 is never applied again.
"""

from typing import Any

from purge_status import force_catalog_checkpoint

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

PATH = "/v1/datasets/ads"
NODE_OPTIONS = ["--flush-interval", "2s", "--snapshot-retention", "3s"]


def send_batch(cluster: Cluster) -> tuple[int, Any]:
    headers = {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
    return cluster.request("POST", f"{PATH}/events", "user_id,timestamp,event_type\nana,2026-11-01,click\n", headers)


def upgrade_cluster(cluster: Cluster) -> None:
    cluster.stop()
    cluster.binary_path = get_binary_path()
    cluster.start()


def case() -> None:
    with Cluster(1, NODE_OPTIONS, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        assert send_batch(cluster)[0] == 200
        if IS_CONTROL:
            upgrade_cluster(cluster)
        assert cluster.request("DELETE", PATH)[0] == 200
        assert cluster.request("PUT", PATH, {})[0] == 200
        force_catalog_checkpoint(cluster)
        if not IS_CONTROL:
            upgrade_cluster(cluster)
        status, reply = send_batch(cluster)
        if status == 200:
            count = cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[1]
            check(False, f"expected 409 for the repeat, got {reply}; the new dataset has {count}")
        check(status == 409, f"expected 409 for the repeat, got {status} {reply}")


run_case(case)
