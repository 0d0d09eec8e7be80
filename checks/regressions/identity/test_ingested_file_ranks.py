"""One file has the same generated ids under `ingest FILE` and under `load`."""

import json

import pytest

HEADER = "user_id,timestamp,event_type,auction_id,page\n"


def write_file(cluster, command, path):
    """Run `command` on `path`, and return the sequence of its last commit, or `None` if it is refused as ambiguous."""
    result = cluster.run_command(command, "ads", path, "--format", "json")
    assert result.returncode == 0 or "came from the same file" in result.stderr, result.stderr
    return json.loads(result.stdout)["sequence"] if result.returncode == 0 else None


def list_pages(cluster, sequence):
    status, reply = cluster.query("ads", {"type": "timeline", "user_id": "ana", "min_snapshot": sequence})
    assert status == 200, reply
    return sorted(row["properties"]["page"] for row in reply["rows"])


@pytest.mark.parametrize("has_trigger", [True, False])
@pytest.mark.parametrize("commands", [("ingest", "load"), ("load", "ingest")], ids="_then_".join)
def test_ingested_and_loaded_file_counts_once(cluster, commands, has_trigger):
    """The same file adds nothing when it is written again with the other command, and then with the first.

    The dataset declares the key `auction_id` and `append`. The file has one row with the key and one without.
    Trigger: both rows have the same user, timestamp and event type. The other command may then be refused.
    """
    cluster.run_checked_command(
        "dataset", "put", "ads", "auction_id=string", "page=string", "--key", "auction_id", "--append"
    )
    second_timestamp = "2026-11-01T10:00:00Z" if has_trigger else "2026-11-01T10:00:01Z"
    rows = f"ana,2026-11-01T10:00:00Z,impression,a1,/keyed\nana,{second_timestamp},impression,,/keyless\n"
    path = cluster.write_file("events.csv", HEADER + rows)
    expected_pages = ["/keyed", "/keyless"]
    assert list_pages(cluster, write_file(cluster, commands[0], path)) == expected_pages

    assert write_file(cluster, commands[1], path) is not None or has_trigger
    actual_pages = list_pages(cluster, write_file(cluster, commands[0], path))
    if actual_pages != expected_pages:
        pytest.fail(f"after {commands} of one file: expected the pages {expected_pages}, actual {actual_pages}")
