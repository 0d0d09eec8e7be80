"""A batch with offsets counts once if it is sent again after a move by `export` and `load`."""

import json

import pytest

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="generated ids depend on whether `from` is null")


def send_batch(cluster, dataset_name, start_offset, end_offset):
    offsets = {"source": "clicks", "partitions": [{"partition": 0, "from": start_offset, "to": end_offset}]}
    headers = {"Content-Type": "text/csv", "Userseq-Offsets": json.dumps(offsets)}
    body = f"user_id,timestamp,event_type\nuser-{end_offset},2026-11-03,view\n"
    status, reply = cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, headers)
    assert status == 200, reply
    query = {"type": "count", "min_snapshot": reply["sequence"]}
    return cluster.query(dataset_name, query)[1]["rows"][0]["events"]


@pytest.mark.parametrize("end_offset", [pytest.param(2, marks=OPEN_BUG), 1])
def test_resent_batch_counts_once(cluster, end_offset):
    """The trigger is a batch that had a `from`. The new dataset has no offsets, so it must be sent without one."""
    cluster.run_checked_command("dataset", "put", "ads", "--append")
    send_batch(cluster, "ads", None, 1)
    assert send_batch(cluster, "ads", 1, 2) == 2
    export_directory = cluster.directory / f"moved-{end_offset}"
    cluster.run_checked_command("export", "ads", export_directory)
    cluster.run_checked_command("load", "moved", export_directory, "--append")
    if (event_count := send_batch(cluster, "moved", None, end_offset)) != 2:
        pytest.fail(f"events: expected 2, actual {event_count}")
