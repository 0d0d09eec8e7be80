"""The reload check takes quadratic time for the events of one user at one timestamp, if a property has a time.

Steps: `timestamp` is a day, and the property `seen_at` has the time of day. The user `anonymous` gets two live batches of 10,000 new
events without an `event_id`. The second is sent when the first is visible.
Got: the second batch gets no answer within 15 s, and keeps a thread busy. Release 0.3.0 takes under a second.
Expected: about the time of the first batch.
Cause: `StoredEvents::check_row` (crates/formats/src/reload.rs) compares each new row with every stored event that has its key and its
other values, and parses both times for each pair.
Control: the second batch has the next day as its `timestamp`.
"""

import json
import time

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT, TIMEOUT_SECONDS = 10_000, 15


def send_batch(cluster, day, hour):
    times = [f"2026-03-01T{hour}:00:00.{index:06}Z" for index in range(EVENT_COUNT)]
    events = [{"user_id": "anonymous", "timestamp": day, "event_type": "view", "seen_at": seen_at} for seen_at in times]
    body, headers = "\n".join(map(json.dumps, events)), {"Content-Type": "application/x-ndjson"}
    return cluster.request("POST", "/v1/datasets/ads/events", body, headers, timeout=TIMEOUT_SECONDS)


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"seen_at": "string"}})[0] == 200
        sequence = send_batch(cluster, "2026-03-01", 10)[1]["sequence"]
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        started_at = time.monotonic()
        status, reply = send_batch(cluster, "2026-03-02" if IS_CONTROL else "2026-03-01", 11)
        print(f"the second batch took {time.monotonic() - started_at:.2f} s")
        check(status == 200, f"the second batch of {EVENT_COUNT} events got {status} {reply}")


run_case(case)
