"""A rejected row never makes another row of its file overwrite a stored event."""

import json

import pytest

HEADER = "user_id,timestamp,event_type,page,cost\n"


def load_file(cluster, path, *options):
    """Load `path` with `options`, and return the sequence of the commit."""
    result = cluster.run_checked_command("load", "ads", path, "--format", "json", *options)
    return json.loads(result.stdout)["sequence"]


def list_events(cluster, sequence):
    """Return the page and the cost of each event, in page order."""
    status, reply = cluster.query("ads", {"type": "timeline", "user_id": "ana", "min_snapshot": sequence})
    assert status == 200, reply
    properties = sorted((row["properties"] for row in reply["rows"]), key=lambda values: values["page"])
    return [(values["page"], values.get("cost")) for values in properties]


@pytest.mark.parametrize("has_trigger", [True, False])
def test_reload_with_rejected_row_keeps_stored_events(cluster, has_trigger):
    """A reload that adds a column and rejects one row keeps the stored event of that row, and doubles no other.

    The file has no ids. The first load drops `cost`, and stores both rows. The second reads `cost`, and rejects the
    first row. It passes `--allow-reread`, and may be refused. The replacement that the refusal names then succeeds.
    Trigger: both rows have the same user, timestamp and event type.
    """
    cluster.run_checked_command("dataset", "put", "ads", "page=string", "cost=integer")
    second_timestamp = "2026-11-01T10:00:00Z" if has_trigger else "2026-11-01T10:00:01Z"
    rows = f"ana,2026-11-01T10:00:00Z,impression,/first,12 EUR\nana,{second_timestamp},impression,/second,2\n"
    path = cluster.write_file("events.csv", HEADER + rows)
    assert list_events(cluster, load_file(cluster, path, "--rename", "cost=")) == [("/first", None), ("/second", None)]

    def reload_file(attempt, *options):
        rejected_path = cluster.directory / f"rejected-{attempt}.ndjson"
        return cluster.run_command("load", "ads", path, "--rejected-rows", rejected_path, *options)

    result = reload_file(0, "--allow-reread")
    assert result.returncode == 0 or "could overwrite" in result.stderr, result.stderr
    expected_events = [("/first", None), ("/second", 2 if result.returncode == 0 else None)]
    actual_events = list_events(cluster, cluster.request("GET", "/v1/datasets/ads/tables")[1]["snapshot"])
    if actual_events != expected_events:
        pytest.fail(f"expected the events (page, cost) {expected_events}, actual {actual_events}")

    replacement = ["--replace-from", "2026-11-01", "--replace-to", "2026-11-02", "--yes"]
    for attempt, options in enumerate([replacement, []], 1):
        result = reload_file(attempt, "--format", "json", *options)
        assert result.returncode == 0, result.stderr
        assert list_events(cluster, json.loads(result.stdout)["sequence"]) == [("/second", 2)]
