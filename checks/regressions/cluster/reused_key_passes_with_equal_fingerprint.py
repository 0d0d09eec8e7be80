"""A batch that reuses an Idempotency-Key is acknowledged and dropped if 32 bits of its fingerprint equal the first one's.

Steps: send two batches with one key. Their users come from a birthday search; with --control, the second is another user.

Got: 200 with the first sequence, and the second event is not stored.
Expected: docs/http-api.md: 409, since the events differ.

Cause: `IdempotencyKey::with_fingerprint` (crates/catalog/src/state/idempotency.rs) keeps 32 bits.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        headers, statuses = {"Content-Type": "text/csv", "Idempotency-Key": "monday"}, []
        for user_id in (69677, 7 if IS_CONTROL else 131244):
            body = f"user_id,timestamp,event_type,event_id\n{user_id},2026-11-01,click,1\n"
            statuses.append(cluster.request("POST", "/v1/datasets/ads/events", body, headers)[0])
        check(statuses == [200, 409], f"the two batches got {statuses}")


run_case(case)
