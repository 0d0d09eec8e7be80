"""In a `multiprocessing` child, a producer is closed while the child's threads are still sending.

Steps: the target of a `spawn` child creates a producer, starts a thread (no daemon) that sends 20 events in one second,
and returns. With --control, the target joins the thread.

Got: the thread dies of "the producer is closed", the child exits with 0, and at most one event is stored.
Expected: 20 events, as with release 0.3.0. docs/python.md: an open producer is flushed when the child exits.

Cause: `Producer.__init__` (python/src/userseq/producer.py) now registers `multiprocessing.util.Finalize`, which
`BaseProcess._bootstrap` of Python 3.11 runs before `threading._shutdown`. `atexit` ran after it.
Needs: the Python package `userseq`.
"""

import multiprocessing
import threading
import time

import userseq

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 20


def send_events(producer):
    for index in range(EVENT_COUNT):
        producer.send({"user_id": index, "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"})
        time.sleep(0.05)


def start_sender(urls):
    thread = threading.Thread(target=send_events, args=[userseq.Client(urls).create_producer("ads")])
    thread.start()
    if IS_CONTROL:
        thread.join()


def case():
    with Cluster(node_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        child = multiprocessing.get_context("spawn").Process(target=start_sender, args=[cluster.urls])
        child.start()
        child.join()
        snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
        event_count = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"][0]["events"]
        check(
            event_count == EVENT_COUNT, f"{event_count} of {EVENT_COUNT} events are stored; exit code {child.exitcode}"
        )


if __name__ == "__main__":
    run_case(case)
