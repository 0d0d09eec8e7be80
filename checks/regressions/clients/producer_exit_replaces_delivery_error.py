"""When an outage fails two batches, the error that leaves a `with` block lacks the events of the first batch.

Steps: one thread sends events in `with client.create_producer(...)`, as in docs/python.md, while all nodes are down. It catches
`DeliveryError` outside the block and sends `error.events` again when the nodes are back.
Got: `send` raises for the first batch. `__exit__` then flushes the second batch and raises another `DeliveryError`, which
replaces the first and omits it from the traceback. The 1,001 events of the first error are in neither `error.events` nor the dataset.
Expected: every event that `send` took is acknowledged, or is in the `DeliveryError` that the caller gets.
Cause: python/src/userseq/producer.py:48 ignores the exception in flight, and line 92 raises `from failure`.
Control: the nodes stay up.
Needs: the Python package `userseq`.
"""

import userseq

from harness import IS_CONTROL, Cluster, check, run_case, wait_until


def case():
    with Cluster() as cluster, userseq.Client(cluster.urls, retry_timeout=3) as client:
        client.put_dataset("ads", {})
        sent_count, failed_events = 0, []
        try:
            with client.create_producer("ads") as producer:
                if not IS_CONTROL:
                    cluster.kill_nodes(0, 1, 2)
                for sent_count in range(1, 5001):
                    producer.send({"user_id": sent_count, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"})
        except userseq.DeliveryError as error:
            failed_events = error.events
        if not IS_CONTROL:
            cluster.restart_nodes(0, 1, 2)
        wait_until(lambda: cluster.request("GET", "/v1/datasets/ads/tables")[0] == 200, 60, "the cluster")
        with client.create_producer("ads") as producer:
            for event in failed_events:
                producer.send(event)
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        stored_count = sum(row["events"] for row in client.query("ads", userseq.Count(min_snapshot=snapshot)).rows)
        check(
            stored_count == sent_count,
            f"{sent_count} events were sent and DeliveryError listed {len(failed_events)}; after resending those, {stored_count} are stored",
        )


run_case(case)
