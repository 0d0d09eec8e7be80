"""Events without `event_id` are merged if their decimals differ only after the sixth place.

Steps: two live batches, each with one impression of one user in one second, with the costs 0.0000121 and 0.0000124.
Got: both are acknowledged; the dataset has 1 event and the sum 0.0000121.
Expected: 2 events and the sum 0.0000245, as when one batch has both rows.
Cause: identity rounds decimals to 6 places, so that files which 0.2.0 loaded keep their ids; values are stored to 12.
Control: the costs differ in the sixth place.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster() as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})
        for cost in ("0.0000121", "0.0000134" if IS_CONTROL else "0.0000124"):
            status, body = cluster.request(
                "POST",
                "/v1/datasets/ads/events",
                f"user_id,timestamp,event_type,cost\nana,2026-11-01T10:00:00Z,impression,{cost}\n",
                {"Content-Type": "text/csv", "Idempotency-Key": cost},
            )
            assert status == 200, body
        row = cluster.query("ads", {"type": "count", "sum": "cost", "min_snapshot": body["sequence"]})[1]["rows"][0]
        check(row["events"] == 2, f"expected 2 acknowledged events, got {row}")


run_case(case)
