"""A resumed backup that exits with 0 can be restored, and is of the kind that its command asks for."""

import json

import pytest

from support.harness import Cluster
from support.s3_server import BUCKET_URL, S3Server

EVENT_COUNT = 1000
MONDAY_URL, TUESDAY_URL = f"{BUCKET_URL}/monday", f"{BUCKET_URL}/tuesday"
INCREMENTAL_ARGUMENTS = ["backup", "ads", TUESDAY_URL, "--previous", MONDAY_URL, "--threads", "1"]


def load_day(cluster, day):
    rows = "".join(f"user-{index},2026-11-{day:02}T10:00:00Z,click,{index}\n" for index in range(EVENT_COUNT))
    path = cluster.write_file(f"{day}.csv", "user_id,timestamp,event_type,event_id\n" + rows)
    cluster.run_checked_command("load", "ads", path)


def interrupt_incremental_backup(cluster, server, refused_key):
    """Take a full backup of four parts, and an incremental one that fails at its upload of `refused_key`."""

    def refuse_upload(handler):
        if is_refused := handler.command == "PUT" and handler.key.startswith(refused_key):
            handler.send_reply(403, b"<Error><Code>ExpiredToken</Code></Error>")
        return is_refused

    load_day(cluster, 1)
    cluster.run_checked_command("backup", "ads", MONDAY_URL, "--file-events", EVENT_COUNT // 4)
    load_day(cluster, 2)
    server.intercept_request = refuse_upload
    assert cluster.run_command(*INCREMENTAL_ARGUMENTS).returncode == 1
    server.intercept_request = lambda _: False


def delete_objects(server, prefix):
    for key in [key for key in server.objects if key.startswith(prefix)]:
        del server.objects[key]


@pytest.mark.parametrize("has_trigger", [True, False])
def test_resumed_backup_copies_events_of_deleted_files(has_trigger):
    """Steps: an incremental backup is interrupted, the Parquet files of the full one expire, and the command is repeated.
    With the trigger, the first run had finished two of four parts; otherwise none.
    """
    with S3Server() as server, Cluster(1) as cluster:
        interrupt_incremental_backup(cluster, server, "tuesday/part-000002" if has_trigger else "tuesday/part-000000")
        delete_objects(server, "monday/part-")
        if cluster.run_command(*INCREMENTAL_ARGUMENTS).returncode != 0:
            return
        restore = cluster.run_command("restore", "copy", TUESDAY_URL)
        if restore.returncode != 0:
            pytest.fail(f"backup had exit code 0, and restore {restore.returncode}: {restore.stderr.splitlines()[-1]}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_backup_without_previous_is_full_or_warns(has_trigger):
    """Steps: after an incremental backup has failed, the job falls back to a full one, and deletes the old chain. With
    the trigger, it writes to the same location.
    """
    with S3Server() as server, Cluster(1) as cluster:
        interrupt_incremental_backup(cluster, server, "tuesday/part-000000")
        url = TUESDAY_URL if has_trigger else f"{BUCKET_URL}/full"
        backup = cluster.run_command("backup", "ads", url)
        if backup.returncode != 0 or "warning" in backup.stderr:
            return
        delete_objects(server, "monday/")
        restore = cluster.run_command("restore", "copy", url)
        if restore.returncode != 0:
            pytest.fail(f"backup printed {json.loads(backup.stdout)}; restore: {restore.stderr.splitlines()[-1]}")
