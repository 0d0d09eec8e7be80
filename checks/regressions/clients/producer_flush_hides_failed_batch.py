"""`flush` returns normally although the caller's event was not committed, if another thread uses the producer too.

Steps: two threads share a producer, whose docstring says "Thread-safe". All nodes are down. Each thread sends one event and
calls `flush`.
Got: one thread gets `DeliveryError` with both events. In the other, `flush` returns the sequence of an earlier batch, so that
thread treats its event as durable. The dataset has neither event. One invalid event of the other thread has the same effect.
Expected: `flush` returns only if "every event so far is durable" (docs/python.md, Writing), so both calls raise.
Cause: python/src/userseq/producer.py:77 waits for `_settled_count`, which counts failed events too, and `_raise_failure`
(line 91) clears the failure for the first thread that sees it, also in `send`.
Control: the nodes stay up.
Needs: the Python package `userseq`.
"""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import userseq

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

USER_IDS = ["ana", "ben"]


def create_event(user_id):
    return {"user_id": user_id, "timestamp": "2026-11-01T10:00:00Z", "event_type": "purchase"}


def case():
    with Cluster() as cluster, userseq.Client(cluster.urls, retry_timeout=3) as client:
        client.put_dataset("ads", {})
        producer, barrier = client.create_producer("ads", linger_seconds=5), threading.Barrier(len(USER_IDS))
        producer.send(create_event("earlier"))
        producer.flush()

        def send_and_flush(user_id):
            producer.send(create_event(user_id))
            barrier.wait()
            try:
                return producer.flush()
            except userseq.DeliveryError as error:
                return error

        if not IS_CONTROL:
            cluster.kill_nodes(0, 1, 2)
        with ThreadPoolExecutor(len(USER_IDS)) as executor:
            outcomes = dict(zip(USER_IDS, executor.map(send_and_flush, USER_IDS)))
        with contextlib.suppress(userseq.DeliveryError):
            producer.close()
        if not IS_CONTROL:
            cluster.restart_nodes(0, 1, 2)
        wait_until(lambda: cluster.request("GET", "/v1/datasets/ads/tables")[0] == 200, 60, "the cluster")
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        for user_id, outcome in outcomes.items():
            print(f"{user_id}: flush gave {outcome!r:.90}")
        flushed_count = sum(not isinstance(outcome, Exception) for outcome in outcomes.values())
        stored_count = client.query("ads", userseq.Count(min_snapshot=snapshot)).rows[0]["events"] - 1
        check(
            stored_count >= flushed_count,
            f"flush succeeded in {flushed_count} threads, and {stored_count} of their events are stored",
        )


run_case(case)
