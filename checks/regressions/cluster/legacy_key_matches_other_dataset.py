"""For an hour after an upgrade, a batch can pass for a repeat of one that 0.3.0 committed in another dataset with another key.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) creates three datasets, and commits one batch 100 times in the first, with numbers of
five digits as keys. After the upgrade, do the same in the other two. With --control, the keys are random.

Got: 200 with the sequence of the first dataset's batch, and nothing is stored. Other events would get 409.
Expected: every batch gets a sequence of its own.

Cause: the records of 0.3.0 hold only the hash of `IdempotencyKey::hash_legacy` (crates/catalog/src/state/idempotency.rs).
"""

import uuid

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def send_batches(cluster, path, sequences):
    for number in range(100):
        key = uuid.uuid4().hex if IS_CONTROL else f"{number // 10}000{number % 10}"
        body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
        headers = {"Content-Type": "text/csv", "Idempotency-Key": key}
        status, reply = cluster.request("POST", f"{path}/events", body, headers)
        check(status == 200 and reply["sequence"] not in sequences, f"key {key} of {path} got {reply}")
        sequences.add(reply["sequence"])


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        paths, sequences = [f"/v1/datasets/ads-{index}" for index in range(3)], set()
        for path in paths:
            assert cluster.request("PUT", path, {})[0] == 200
        send_batches(cluster, paths[0], sequences)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        for path in paths[1:]:
            send_batches(cluster, path, sequences)


run_case(case)
