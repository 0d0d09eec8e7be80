"""A restore keeps the generated ids of its dataset, also if a feed reaches that before the commit."""

import pytest

from support.harness import Cluster, get_binary_path
from support.s3_server import S3Server

OPEN_BUG = pytest.mark.xfail(raises=pytest.fail.Exception, reason="The commit skips the id scheme of the backup")
HEADER = "user_id,timestamp,event_type,coupon\n"


def send_batch(cluster, rows):
    status, reply = cluster.request("POST", "/v1/datasets/ads/events", HEADER + rows, {"Content-Type": "text/csv"})
    assert status == 200, reply
    return reply["sequence"]


@pytest.mark.parametrize("release", [pytest.param("0.5.0", marks=pytest.mark.releases), None])
@pytest.mark.parametrize("is_feed_early", [pytest.param(True, marks=OPEN_BUG), False])
def test_repeated_batch_adds_nothing_after_restore(release, is_feed_early):
    """Steps: `release` stores a batch without ids that has `N/A` in a widened property, and takes a backup. Restore that
    into a new cluster, and send the batch again. The trigger is another batch while the restore reads its files.
    """
    saved_rows = "ana,2026-11-01T10:00:00Z,click,fall\nben,2026-11-01T10:00:00Z,click,N/A\n"
    new_rows = "cai,2026-11-02T10:00:00Z,click,fall\n"
    with S3Server() as server, Cluster(1, binary_path=get_binary_path(release)) as source, Cluster(1) as cluster:
        source.run_checked_command("dataset", "put", "ads", "coupon=unknown", "--append")
        send_batch(source, "dan,2026-11-01T09:00:00Z,click,fall\n")
        send_batch(source, saved_rows)
        source.run_checked_command("backup", "ads", "s3://logs/backup")
        sequences = []

        def send_early_batch(handler):
            if is_feed_early and handler.key.endswith(".parquet") and not sequences:
                sequences.append(send_batch(cluster, new_rows))

        server.intercept_request = send_early_batch
        if cluster.run_command("restore", "ads", "s3://logs/backup").returncode != 0:
            assert is_feed_early, "only a dataset with events may be refused"
            return
        if not is_feed_early:
            send_batch(cluster, new_rows)
        rows = cluster.query("ads", {"type": "count", "min_snapshot": send_batch(cluster, saved_rows)})[1]["rows"]
        if rows[0]["events"] != 4:
            pytest.fail(f"expected 4 events, got {rows}")
