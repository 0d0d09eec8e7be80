"""Rows that `ingest` has read from standard input add nothing in a later input that begins with another row."""

import pytest
from userseq import Client

from support.kafka_broker import count_events

HEADER = "user_id,timestamp,event_type,coupon\n"
ROW_COUNT = 100
OPEN_BUG = pytest.mark.xfail(
    raises=pytest.fail.Exception, reason="Only values link two streams, and a load has changed them"
)


def ingest_rows(cluster, coupons, first_row=0):
    rows = [f"user{index},2026-11-01T10:00:00Z,purchase,{coupon}\n" for index, coupon in enumerate(coupons)]
    cluster.run_checked_command("ingest", "ads", input=HEADER + "".join(rows[first_row:]))


def check_event_count(cluster, expected_count):
    if (event_count := count_events(cluster)) != expected_count:
        pytest.fail(f"expected {expected_count} events, found {event_count}")


@pytest.mark.parametrize("has_trigger", [pytest.param(True, marks=OPEN_BUG), False])
def test_overlapping_stream_adds_nothing_after_correction(cluster, has_trigger):
    """Steps: stream a log, correct its coupons through an export with `_generated_id`, and stream the log again.

    Trigger: the last input lacks the first row, as with `tail -n`.
    """
    cluster.run_checked_command("dataset", "put", "ads", "coupon=string")
    ingest_rows(cluster, ["SPRNG"] * ROW_COUNT)
    assert count_events(cluster) == ROW_COUNT
    with Client(cluster.urls) as client:
        frame = client.read_events("ads", generated_ids=True)
        frame = frame.drop_columns("coupon").append_column("coupon", [["SPRING"] * ROW_COUNT])
        assert client.load("ads", frame).replaced_count == ROW_COUNT
    ingest_rows(cluster, ["SPRNG"] * ROW_COUNT, 1 if has_trigger else 0)
    check_event_count(cluster, ROW_COUNT)
