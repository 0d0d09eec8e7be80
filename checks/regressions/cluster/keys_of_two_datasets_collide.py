"""Different Idempotency-Keys of two datasets count as one key.

Steps: send one batch 100 times to each of three datasets, with numbers of five digits as keys. With --control, the keys are
random.

Got: 200 with the sequence of another dataset's batch, and nothing is stored. Other events would get 409.
Expected: every batch gets 200 and a sequence of its own.

Cause: `IdempotencyKey::new` (crates/catalog/src/state/idempotency.rs) passes the dataset's id as the seed of XXH3, which
XORs the seed into a short input. A difference between two small seeds thus cancels one between two keys.
"""

import uuid

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        paths, sequences = [f"/v1/datasets/ads-{index}" for index in range(3)], set()
        for path in paths:
            assert cluster.request("PUT", path, {})[0] == 200
        for path in paths:
            for number in range(100):
                key = uuid.uuid4().hex if IS_CONTROL else f"{number // 10}000{number % 10}"
                body = "user_id,timestamp,event_type\nana,2026-11-01,click\n"
                headers = {"Content-Type": "text/csv", "Idempotency-Key": key}
                status, reply = cluster.request("POST", f"{path}/events", body, headers)
                check(status == 200 and reply["sequence"] not in sequences, f"key {key} of {path} got {reply}")
                sequences.add(reply["sequence"])


run_case(case)
