"""A producer in a `multiprocessing` child accepts events that are never sent, and the child exits with 0.

Steps: a child with the start method `fork` (the default on Linux before Python 3.14) sends 100 events and returns.
1. The child creates its own client and producer.
2. The child uses a producer that the parent created before the fork.
Got: exit code 0, no message, and none of the events stored.
Expected: the events are stored, or `send` raises. docs/python.md: "A producer that is still open when the interpreter exits is
flushed then"; it names no limit on forks.
Cause: python/src/userseq/producer.py:43 relies on `atexit`, but a forked `multiprocessing` child ends with `os._exit`, which
does not run its handlers (this depends on the Python version for 1). In 2 the child also lacks the background thread, and
`send` does not compare the process id.
Control: the start method is `spawn`, and each child creates its own producer.
Needs: the Python package `userseq`.
"""

import multiprocessing
import sys

import userseq

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 100


def send_events(urls, event_type, producer):
    producer = producer or userseq.Client(urls).create_producer("ads")
    for index in range(EVENT_COUNT):
        producer.send({"user_id": f"user{index}", "timestamp": "2026-11-01T10:00:00Z", "event_type": event_type})


def count_events(cluster, event_type):
    snapshot = cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"]
    answer = cluster.query("ads", {"type": "count", "events": {"event": event_type}, "min_snapshot": snapshot})[1]
    return sum(row["events"] for row in answer["rows"])


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        context, problems = multiprocessing.get_context("spawn" if IS_CONTROL else "fork"), []
        with userseq.Client(cluster.urls).create_producer("ads") as parent_producer:
            for name, producer in [("own", None), ("inherited", None if IS_CONTROL else parent_producer)]:
                child = context.Process(target=send_events, args=(cluster.urls, name, producer), daemon=True)
                child.start()
                child.join(30)
                check(child.exitcode is not None, f"the child with the {name} producer did not exit within 30 s")
                assert child.exitcode == 0 or not IS_CONTROL
                parent_producer.flush()
                if child.exitcode == 0 and (event_count := count_events(cluster, name)) != EVENT_COUNT:
                    problems.append(
                        f"{name} producer: exit code 0, and {event_count} of {EVENT_COUNT} events are stored"
                    )
        check(not problems, f"Python {sys.version.split()[0]}: " + "; ".join(problems))


if __name__ == "__main__":
    run_case(case)
