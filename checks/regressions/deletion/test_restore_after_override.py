"""A restore must notice an erasure whose sequence a quorum override has issued again."""

import json
import time

import pytest

from support.manual_cluster import ManualCluster


@pytest.mark.parametrize("lost_batch_count", [50, 0])
def test_restore_refuses_backup_from_before_override_and_erasure(lost_batch_count):
    """Steps: kill one of three voters, commit `lost_batch_count` batches, and take a backup. Lose the other two voters,
    and override the quorum with the first. Erase a user, and restore the backup to regain the lost batches.
    """
    with ManualCluster(3, thread_count=1) as cluster:
        cluster.start_first_nodes(3)
        cluster.create_dataset("ads")
        cluster.send_rows("ads", [("ana", 1790000000, "click"), ("ben", 1790000000, "click")])
        time.sleep(3)
        cluster.kill_nodes(2)
        for index in range(lost_batch_count):
            cluster.send_rows("ads", [("ben", 1790000001 + index, "click")])
        backup_path = cluster.directory / "backup"
        snapshot = json.loads(cluster.run_checked_command("backup", "ads", backup_path).stdout)["snapshot"]
        cluster.kill_nodes(0, 1)
        cluster.start_node(2)
        time.sleep(2)
        cluster.run_checked_command("cluster", "override-quorum", "--accept-data-loss", "--url", cluster.urls[2])
        for index in range(2):
            cluster.start_node(index, data_directory=cluster.directory / f"empty-{index}")
        cluster.wait_until_healthy(range(3))

        sequence = json.loads(cluster.run_checked_command("erase", "ads", "ana", "--yes").stdout)["sequence"]
        result = cluster.run_command("restore", "copy", backup_path)
        if result.returncode == 0:
            users = cluster.query("copy", {"type": "users"})[1]["rows"]
            pytest.fail(f"snapshot {snapshot} was restored after the erasure {sequence}, with the users {users}")
        assert "--with-erased-users" in result.stderr, result.stderr
