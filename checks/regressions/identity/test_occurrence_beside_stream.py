"""Identical rows with different `_occurrence` each count, in any order, also beside a row of standard input."""

import pytest

from support.kafka_broker import count_events

HEADER, ROW = "user_id,timestamp,event_type", "ana,2026-11-01T10:00:00Z,click"


@pytest.mark.parametrize("has_trigger", [True, False])
def test_occurrences_count_in_any_order(cluster, has_trigger):
    """Steps: stream the first of three identical clicks, and then send all three in batches with `_occurrence`.

    Trigger: the third arrives before the second, as after a retry.
    """
    cluster.run_checked_command("dataset", "put", "ads")
    cluster.run_checked_command("ingest", "ads", input=f"{HEADER}\n{ROW}\n")
    for occurrence in [0, 2, 1] if has_trigger else [0, 1, 2]:
        body = f"{HEADER},_occurrence\n{ROW},{occurrence}\n"
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        assert status == 200, reply
    if (event_count := count_events(cluster)) != 3:
        pytest.fail(f"expected 3 events, found {event_count}")


def test_occurrences_count_beside_indexed_ties_with_higher_numbers(cluster):
    """Steps: stream 2 of 1,000 identical clicks. Send the numbers from 10 in one batch, and then the others, twice."""
    cluster.run_checked_command("dataset", "put", "ads")
    cluster.run_checked_command("ingest", "ads", input=f"{HEADER}\n{ROW}\n{ROW}\n")
    for occurrences in 2 * [range(10, 1000), [5], range(5), range(6, 10)]:
        body = f"{HEADER},_occurrence\n" + "".join(f"{ROW},{occurrence}\n" for occurrence in occurrences)
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        assert status == 200, reply
    assert count_events(cluster) == 1000
