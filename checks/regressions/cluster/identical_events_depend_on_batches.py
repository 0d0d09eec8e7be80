"""The count of identical events without `event_id` depends on where the sender cuts its batches.

Steps: a log with one-second precision has two identical clicks. They are sent as two batches with different idempotency keys.
Got: both are acknowledged, and the dataset has 1 event. In one batch they are 2. Kafka messages behave like separate batches.
Expected: 2. A later bulk load of the same two rows must add nothing.
Control: both rows are in one batch.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER, ROW = "user_id,timestamp,event_type\n", "ana,2026-11-01T10:00:00Z,click\n"


def case():
    with Cluster() as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {})
        for index, rows in enumerate([ROW * 2] if IS_CONTROL else [ROW, ROW]):
            status, body = cluster.request(
                "POST",
                "/v1/datasets/ads/events",
                HEADER + rows,
                {"Content-Type": "text/csv", "Idempotency-Key": f"batch-{index}"},
            )
            assert status == 200, body
        counts = [cluster.query("ads", {"type": "count", "min_snapshot": body["sequence"]})[1]["rows"][0]["events"]]
        cluster.run_command("load", "ads", cluster.write_file("night.csv", HEADER + ROW * 2)).check_returncode()
        counts.append(cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"])
        check(counts == [2, 2], f"expected 2 events before and after the load, got {counts}")


run_case(case)
