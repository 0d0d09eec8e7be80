"""Two live batches that share a log segment are compared as one batch, and not in the order of their sequences."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

PATH = "/v1/datasets/ads"
HEADER = "user_id,timestamp,event_type,event_id,auction_id,sender\n"
USER_COUNT = 300


@pytest.mark.parametrize("has_trigger", [True, False])
def test_earlier_live_copy_is_kept(cluster, has_trigger):
    """Two senders send the same `event_id` at the same time. The copy with the lower sequence is stored.

    With the trigger only one of the two copies has the declared key, and otherwise both have it.
    """
    definition = {"properties": {"auction_id": "string", "sender": "string"}, "identity": {"key": ["auction_id"]}}
    assert cluster.request("PUT", PATH, definition)[0] == 200

    def send_copy(user_index, sender):
        auction_id = "" if has_trigger and sender == "first" else "a1"
        row = f"u{user_index},2026-11-02T10:00:00Z,click,e1,{auction_id},{sender}\n"
        status, reply = cluster.request("POST", f"{PATH}/events", HEADER + row, {"Content-Type": "text/csv"})
        assert status == 200, reply
        return reply["sequence"], sender

    with ThreadPoolExecutor(8) as pool:
        futures = {
            f"u{index}": [pool.submit(send_copy, index, sender) for sender in ("first", "second")]
            for index in range(USER_COUNT)
        }
    commits = {user_id: sorted(future.result() for future in pair) for user_id, pair in futures.items()}
    assert (
        cluster.query("ads", {"type": "count", "min_snapshot": max(pair[1][0] for pair in commits.values())})[0] == 200
    )
    events = list(map(json.loads, cluster.request("GET", f"{PATH}/export?format=ndjson")[1].splitlines()))
    assert len(events) == USER_COUNT
    wrong_events = [event for event in events if event["sender"] != commits[event["user_id"]][0][1]]
    if wrong_events:
        example = wrong_events[0]
        pytest.fail(f"{len(wrong_events)} events have the later copy, such as {example}: {commits[example['user_id']]}")
