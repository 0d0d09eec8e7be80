"""The reload check misses a batch that was acknowledged but is not visible yet, so the same row is stored twice.

Steps: a live batch has one event without an `event_id`, whose property `due` is `2026-03-01T10:00:00Z`. After its 200, the same node
gets the same row with the spelling `2026-03-01 10:00:00`. This is repeated for ten users.
Got: both get 200, and the dataset has up to 20 events. A moment later the same second batch gets 400.
Expected: a write "is refused if the dataset has it in that reading only" (docs/loading.md), or the docs name the window.
Cause: `Node::find_events` (crates/cluster/src/event_lookup.rs) reads `published.sequence` of the node's own catalog state, and does not
wait for earlier commits. The window is the visibility lag, so it grows under load and in a fault.
Control: a query with `min_snapshot` precedes the second batch.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def send_event(cluster, user_id, due):
    event = {"user_id": user_id, "timestamp": "2026-02-01T09:00:00Z", "event_type": "order", "due": due}
    return cluster.request(
        "POST", "/v1/datasets/ads/events", json.dumps(event), {"Content-Type": "application/x-ndjson"}
    )


def count_events(cluster, sequence):
    return cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]["rows"][0]["events"]


def case():
    with Cluster() as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"due": "string"}})[0] == 200
        for index in range(10):
            sequence = send_event(cluster, f"u{index}", "2026-03-01T10:00:00Z")[1]["sequence"]
            if IS_CONTROL:
                count_events(cluster, sequence)
            status, reply = send_event(cluster, f"u{index}", "2026-03-01 10:00:00")
            sequence = reply["sequence"] if status == 200 else sequence
        event_count = count_events(cluster, sequence)
        check(event_count == 10, f"10 events are stored as {event_count}")


run_case(case)
