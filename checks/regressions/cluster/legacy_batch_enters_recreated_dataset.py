"""The repeat of a batch that release 0.3.0 committed adds its events to a dataset that was dropped and created again.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) commits a batch with a key. Upgrade, drop the dataset, create it again, and repeat the
batch within the hour. With --control, the first copy is sent after the upgrade.

Got: 200 with a new sequence, so the dropped events are back.
Expected: 409 (docs/http-api.md).

Cause: `CommitKey::bind` (crates/catalog/src/state/idempotency.rs) derives `legacy_key` from the id of the new dataset.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

PATH = "/v1/datasets/ads"


def send_batch(cluster):
    headers = {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
    return cluster.request("POST", f"{PATH}/events", "user_id,timestamp,event_type\nana,2026-11-01,click\n", headers)


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        assert IS_CONTROL or send_batch(cluster)[0] == 200
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        assert send_batch(cluster)[0] == 200
        assert cluster.request("DELETE", PATH)[0] == 200
        assert cluster.request("PUT", PATH, {})[0] == 200
        status, reply = send_batch(cluster)
        check(status == 409, f"expected 409 for the repeat, got {status} {reply}")


run_case(case)
