"""The restored copy of a dataset that has only a feed keeps the same live rows as its source."""

import pytest

CSV_HEADERS = {"Content-Type": "text/csv"}
ROWS_WITH_IDS = (
    "user_id,timestamp,event_type,event_id\n"
    "ana,2026-11-01T08:00:00Z,click,1\nana,2026-11-01T10:10:00Z,click,2\nana,2026-11-01T10:45:00Z,click,3\n"
)
ROW_WITHOUT_ID = "user_id,timestamp,event_type\nana,2026-11-01T08:00:00Z,click\n"


def commit_and_count(cluster, dataset_name, path, body, headers=None):
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/{path}", body, headers)
    assert status == 200, reply
    return cluster.query(dataset_name, {"type": "count", "min_snapshot": reply["sequence"]})[1]["rows"][0]["events"]


@pytest.mark.parametrize("has_trigger", [True, False])
def test_restored_feed_keeps_row_without_id(cluster, has_trigger):
    """Steps: a feed sends rows with ids. Delete a time range, which with the trigger ends within an hour. Restore a
    backup, and send both datasets a row without id that is a tie of an earlier event.
    """
    cluster.run_checked_command("dataset", "put", "ads")
    commit_and_count(cluster, "ads", "events", ROWS_WITH_IDS, CSV_HEADERS)
    end = "2026-11-01T10:30:00Z" if has_trigger else "2026-11-01T11:00:00Z"
    commit_and_count(cluster, "ads", "deletions", {"from": "2026-11-01T10:00:00Z", "to": end})
    cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
    cluster.run_checked_command("restore", "copy", cluster.directory / "backup")
    expected_count, actual_count = (
        commit_and_count(cluster, name, "events", ROW_WITHOUT_ID, CSV_HEADERS) for name in ("ads", "copy")
    )
    if actual_count != expected_count:
        pytest.fail(f"expected {expected_count} events in the copy, as in its source; actual {actual_count}")
