"""The reload check takes quadratic time for the events of one user at one timestamp, if a CSV number has three decimal places.

Steps: `timestamp` is a day, and `seconds` has values such as `12.345`. The user `anonymous` gets two CSV batches of 15,000 new events
without an `event_id`. The second is sent when the first is visible.
Got: the second batch gets no answer within 15 s, and keeps a thread busy.
Expected: about the time of the first batch.
Cause: `12.345` has a second reading, so `StoredEvents::get_stable_values` (crates/formats/src/reload.rs) leaves its column out of the
index. Only times are indexed by value. `check_row` then compares each new row with every stored event of its key.
Control: the numbers have four decimal places.
"""

import time

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT, TIMEOUT_SECONDS = 15_000, 15


def send_batch(cluster, first_value):
    values = [f"{first_value + index / 1000:.3f}{'1' if IS_CONTROL else ''}" for index in range(EVENT_COUNT)]
    rows = "".join(f"anonymous,2026-03-01,view,{value}\n" for value in values)
    body, headers = "user_id,timestamp,event_type,seconds\n" + rows, {"Content-Type": "text/csv"}
    return cluster.request("POST", "/v1/datasets/ads/events", body, headers, timeout=TIMEOUT_SECONDS)


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"seconds": "decimal"}})[0] == 200
        sequence = send_batch(cluster, 10)[1]["sequence"]
        assert cluster.query("ads", {"type": "count", "min_snapshot": sequence})[0] == 200
        started_at = time.monotonic()
        status, reply = send_batch(cluster, 50)
        print(f"the second batch took {time.monotonic() - started_at:.2f} s")
        check(status == 200, f"the second batch of {EVENT_COUNT} events got {status} {reply}")


run_case(case)
