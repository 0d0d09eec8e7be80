"""A live row that repeats an `event_id` takes no loaded event from the row that repeats that event by its values."""

import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,event_id,auction,page\n"


def format_clicks(*ids):
    return HEADER + "".join(f"ana,2026-11-01T10:00:00Z,click,{id_pair},/home\n" for id_pair in ids)


def send_batch(cluster, content):
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", content, {"Content-Type": "text/csv"})
    assert status == 200, reply


@pytest.mark.parametrize(
    ("batches", "click_count"),
    [
        pytest.param([[",", "e1,a1"], ["e2,a2"]], 2, id="no_repeated_id"),
        pytest.param([[",", "e1,a1"], ["e1,", "e2,a2"]], 2, id="stored_id"),
        pytest.param([["e1,a1", "e1,"]], 1, id="id_of_same_batch"),
    ],
)
def test_loaded_click_counts_once(cluster, batches, click_count):
    """Steps: beside a running feed, load one click without ids. Each row of `batches` has an `event_id` and a key, or nulls."""
    cluster.run_checked_command("dataset", "put", "ads", "auction=string", "page=string", "--key", "auction")
    send_batch(cluster, f"{HEADER}ben,2026-10-01T10:00:00Z,view,v1,,/home\n")
    cluster.run_checked_command("load", "ads", cluster.write_file("clicks.csv", format_clicks(",")))
    for ids in batches:
        send_batch(cluster, format_clicks(*ids))
    assert count_events(cluster) - 1 == click_count
