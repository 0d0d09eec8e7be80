"""Each row of a batch adds nothing if every one of them repeats another event of a file."""

import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,event_id,auction_id,bid\n"
CLICK = "ana,2026-11-01T10:00:00Z,click"


def send_batch(cluster, rows):
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", HEADER + rows, {"Content-Type": "text/csv"})
    assert status == 200, reply


@pytest.mark.parametrize("has_trigger", [True, False])
def test_ties_with_other_kinds_of_ids_repeat_file(cluster, has_trigger):
    """Steps: load two tied clicks, of which the first has the key. A running feed sends the first with only an `event_id`,
    and the second with only the key.

    Trigger: the feed lacks the `bid` of the first click, so that its row has the values of the second.
    """
    cluster.run_checked_command("dataset", "put", "ads", "auction_id=string", "bid=integer", "--key", "auction_id")
    send_batch(cluster, "ben,2026-11-01T10:00:00Z,view,e0,,\n")
    cluster.run_checked_command("load", "ads", cluster.write_file("night.csv", f"{HEADER}{CLICK},,a1,5\n{CLICK},,,\n"))
    send_batch(cluster, f"{CLICK},e1,,{'' if has_trigger else 5}\n{CLICK},,a2,\n")
    assert count_events(cluster) == 3


@pytest.mark.parametrize("has_trigger", [True, False])
def test_ties_with_and_without_event_id_repeat_file(cluster, has_trigger):
    """Steps, with nothing declared: load two tied clicks, of which the first has an `event_id` and an `auction_id`. A running feed
    sends the first without those, and the second with them.

    Trigger: both clicks have the same `bid`.
    """
    cluster.run_checked_command("dataset", "put", "ads", "auction_id=string", "bid=integer")
    send_batch(cluster, "ben,2026-11-01T10:00:00Z,view,e0,,\n")
    second_bid = 5 if has_trigger else 6
    path = cluster.write_file("night.csv", f"{HEADER}{CLICK},e1,a1,5\n{CLICK},,,{second_bid}\n")
    cluster.run_checked_command("load", "ads", path)
    send_batch(cluster, f"{CLICK},,,5\n{CLICK},e2,a2,{second_bid}\n")
    assert count_events(cluster) == 3
