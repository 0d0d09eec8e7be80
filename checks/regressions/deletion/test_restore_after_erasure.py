"""A restore brings back no user whom its cluster has erased, unless the operator asks for that."""

import pytest

from support.harness import Cluster

CONTENT = "user_id,timestamp,event_type\nana,2026-11-01,click\nben,2026-11-01,click\n"


def create_backup(cluster, name):
    cluster.run_checked_command("backup", "ads", cluster.directory / name)
    return cluster.directory / name


def count_users(cluster, dataset_name):
    return cluster.query(dataset_name, {"type": "count"})[1]["rows"][0]["users"]


def check_refusal(cluster, dataset_name, backup_path):
    result = cluster.run_command("restore", dataset_name, backup_path)
    assert result.returncode != 0, f"the restore has {count_users(cluster, dataset_name)} users"
    assert "--with-erased-users" in result.stderr, result.stderr
    assert cluster.request("GET", f"/v1/datasets/{dataset_name}")[0] == 404


@pytest.mark.parametrize("dataset_name", ["ads", "copy"])
def test_restore_refuses_backup_from_before_erasure(dataset_name):
    """Steps: take a backup before and after an erasure. Drop the dataset, restart the node, and restore both."""
    with Cluster(1) as cluster:
        cluster.run_checked_command("load", "ads", cluster.write_file("a.csv", CONTENT))
        earlier_path = create_backup(cluster, "earlier")
        cluster.run_checked_command("erase", "ads", "ana", "--yes")
        later_path = create_backup(cluster, "later")
        cluster.run_checked_command("dataset", "drop", "ads", "--yes")
        cluster.kill_nodes(0)
        cluster.restart_nodes(0)
        check_refusal(cluster, dataset_name, earlier_path)
        cluster.run_checked_command("restore", dataset_name, later_path)
        cluster.run_checked_command("restore", "undone", earlier_path, "--with-erased-users")
        assert [count_users(cluster, name) for name in (dataset_name, "undone")] == [1, 2]


def test_second_restore_into_another_cluster_is_refused_after_erasure():
    """Steps: restore a backup into a new cluster, whose sequences are lower than its snapshot. Erase a user there, drop
    the dataset, and restore it again.
    """
    with Cluster(1) as source, Cluster(1) as cluster:
        for index in range(8):
            source.run_checked_command("load", f"other-{index}", source.write_file("a.csv", CONTENT))
        source.run_checked_command("load", "ads", source.write_file("a.csv", CONTENT))
        backup_path = create_backup(source, "backup")
        cluster.run_checked_command("restore", "copy", backup_path)
        cluster.run_checked_command("erase", "copy", "ana", "--yes")
        cluster.run_checked_command("dataset", "drop", "copy", "--yes")
        check_refusal(cluster, "copy", backup_path)


@pytest.mark.xfail(raises=pytest.fail.Exception, reason="A new cluster cannot know of the erasures in another")
def test_restore_into_new_cluster_omits_erased_user():
    with Cluster(1) as source, Cluster(1) as cluster:
        source.run_checked_command("load", "ads", source.write_file("a.csv", CONTENT))
        backup_path = create_backup(source, "backup")
        source.run_checked_command("erase", "ads", "ana", "--yes")
        if cluster.run_command("restore", "ads", backup_path).returncode == 0 and count_users(cluster, "ads") == 2:
            pytest.fail("the restored dataset has the erased user")
