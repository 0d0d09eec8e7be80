"""A range replacement deletes the earlier events whose key was backfilled and declared while it was open, or is refused."""

import pytest

PATH = "/v1/datasets/ads"
HEADER = "user_id,timestamp,event_type,event_id"


def format_clicks(user_count, has_key):
    rows = [f"u{index},2026-11-02T10:00:00Z,click,e1" + (f",a{index}" * has_key) for index in range(user_count)]
    return "\n".join([HEADER + ",auction_id" * has_key, *rows, ""])


@pytest.mark.parametrize("has_trigger", [True, False])
def test_replacement_deletes_events_of_its_start(cluster, has_trigger):
    """A day has 100 clicks, and a file of 60 replaces it. While that load is open, `auction_id` is backfilled.

    With the trigger, `auction_id` becomes the key before the replacement commits, and otherwise afterwards.
    """
    cluster.run_checked_command("dataset", "put", "ads", "auction_id=string")
    cluster.run_checked_command("load", "ads", cluster.write_file("day.csv", format_clicks(100, False)))
    range_options = ["--replace-from", "2026-11-02", "--replace-to", "2026-11-03", "--yes"]
    cluster.run_checked_command("load-begin", "ads", "--idempotency-key", "night", *range_options)
    path = cluster.write_file("night.csv", format_clicks(60, True))
    cluster.run_checked_command("load-add", "ads", "--load", "night", "--part", "0", path)
    cluster.run_checked_command("load", "ads", cluster.write_file("backfill.csv", format_clicks(100, True)))
    declaration = ["dataset", "put", "ads", "--key", "auction_id"]
    if has_trigger:
        cluster.run_checked_command(*declaration)
    result = cluster.run_command("load-commit", "ads", "--load", "night", "--parts", "1")
    if result.returncode != 0:
        assert has_trigger and "abort it and send it again" in result.stderr, result.stderr
        assert cluster.query("ads", {"type": "count"})[1]["rows"][0]["events"] == 100
        cluster.run_checked_command("load-abort", "ads", "--load", "night")
        cluster.run_checked_command("load", "ads", path, *range_options)
    cluster.run_checked_command(*declaration)
    status, reply = cluster.query("ads", {"type": "count"})
    assert status == 200, reply
    if reply["rows"][0]["events"] != 60:
        pytest.fail(f"expected 60 events, got {reply['rows'][0]['events']}")
