"""The reassignment of stored events among the ties of a batch adds no event that the batch repeats."""

import pytest

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,event_id,page,campaign"
CLICK = "ana,2026-11-01T10:00:00Z,click"


def mark_open_bug(value, reason):
    return pytest.param(value, marks=pytest.mark.xfail(raises=pytest.fail.Exception, reason=reason))


def format_clicks(rows, header=HEADER):
    return header + "\n" + "".join(f"{CLICK},{row}\n" for row in rows)


def send_batch(cluster, body):
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
    assert status == 200, reply


def load_beside_feed(cluster, rows):
    """Start a feed with one event, and load the tied clicks `rows`."""
    cluster.run_checked_command("dataset", "put", "ads", "page=string", "campaign=string")
    send_batch(cluster, f"{HEADER}\nben,2026-11-01T10:00:00Z,view,e0,,\n")
    cluster.run_checked_command("load", "ads", cluster.write_file("night.csv", format_clicks(rows)))


@pytest.mark.parametrize("event_id", [mark_open_bug("", "The stored row of the first attempt ends the search"), "e4"])
def test_repeated_batch_adds_nothing(cluster, event_id):
    """The trigger is a row without an id beside an equal one with an id, for which a third row releases an equal event."""
    load_beside_feed(cluster, [",,x", ",b,"])
    body = format_clicks(["e1,a,", "e2,a,", "e3,,x", f"{event_id},a,"])
    send_batch(cluster, body)
    expected_count = count_events(cluster)
    send_batch(cluster, body)
    if (event_count := count_events(cluster)) != expected_count:
        pytest.fail(f"events after the second attempt: expected {expected_count}, actual {event_count}")


@pytest.mark.parametrize("occurrence", [1, 0])
def test_row_with_event_id_repeats_file(cluster, occurrence):
    """The last row repeats the file's first. The trigger is that the other two are the second copies of their stream."""
    load_beside_feed(cluster, [",,", "f1,c,x", "f2,a,"])
    header = f"{HEADER},_occurrence"
    if occurrence:
        send_batch(cluster, format_clicks([",,,0", ",c,,0"], header))
    send_batch(cluster, format_clicks([f",,,{occurrence}", f",c,,{occurrence}", "e1,a,x,0"], header))
    if (event_count := count_events(cluster)) > 4 + 2 * occurrence:
        pytest.fail(f"events: expected at most {4 + 2 * occurrence}, actual {event_count}")
