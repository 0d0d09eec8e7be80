"""Backups and restores after a failed first attempt, and with the nodes of release 0.5.0."""

import subprocess

import pytest

from support.harness import Cluster, get_binary_path


def load_event(cluster, *options):
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type,order_id\nana,2026-11-01,purchase,1\n")
    cluster.run_checked_command("load", "ads", path, *options)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_abandoned_restore_leaves_no_view(has_trigger):
    """Steps: take a backup on Monday, change a view, and take one on Tuesday. With the trigger, the restore of
    Tuesday's fails at a corrupt file, and is abandoned by dropping the dataset. Restore Monday's, and read the view.
    """
    with Cluster(1) as cluster, Cluster(1) as new_cluster:
        load_event(cluster)
        for day in ["monday", "tuesday"]:
            cluster.run_checked_command("sql", f"CREATE OR REPLACE VIEW orders AS SELECT '{day}' AS version FROM ads")
            cluster.run_checked_command("backup", "ads", cluster.directory / day)
        if has_trigger:
            [path] = (cluster.directory / "tuesday").glob("part-*.parquet")
            path.write_bytes(path.read_bytes()[:-1])
            assert "corrupt" in new_cluster.run_command("restore", "ads", cluster.directory / "tuesday").stderr
            new_cluster.run_checked_command("dataset", "drop", "ads", "--yes")
        restore = new_cluster.run_checked_command("restore", "ads", cluster.directory / "monday")
        output = new_cluster.run_checked_command("sql", "SELECT * FROM orders").stdout
        if "monday" not in output:
            pytest.fail(f"expected the row 'monday', actual {output!r}; stderr of the restore: {restore.stderr!r}")


@pytest.mark.usefixtures("private_namespaces")
@pytest.mark.parametrize("has_trigger", [True, False])
def test_backup_can_be_repeated_after_full_disk(has_trigger):
    """Steps: with the trigger, begin a backup on a full file system, and free its space. Run the backup."""
    with Cluster(1) as cluster:
        load_event(cluster)
        mount_path = cluster.directory / "backups"
        mount_path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", mount_path], check=True)
        try:
            if has_trigger:
                filler_path = cluster.write_file("backups/filler", bytes(1 << 20))
                assert "No space left" in cluster.run_command("backup", "ads", mount_path / "monday").stderr
                filler_path.unlink()
            result = cluster.run_command("backup", "ads", mount_path / "monday")
        finally:
            subprocess.run(["umount", "--lazy", mount_path], check=True)
        if result.returncode != 0:
            pytest.fail(f"expected exit code 0, actual {result.returncode}: {result.stderr}")


@pytest.mark.releases
@pytest.mark.parametrize("has_trigger", [True, False])
def test_backup_of_earlier_nodes_has_key_or_fails(has_trigger):
    """Steps: load a dataset with a key, into nodes of 0.5.0 with the trigger. Take a backup with the executable under
    test, and restore it.
    """
    binary_path = get_binary_path("0.5.0" if has_trigger else None)
    with Cluster(1, binary_path=binary_path) as cluster, Cluster(1) as new_cluster:
        load_event(cluster, "--key", "order_id")
        cluster.binary_path = get_binary_path()
        backup = cluster.run_command("backup", "ads", cluster.directory / "backup")
        if backup.returncode != 0:
            assert has_trigger, backup.stderr
            return
        new_cluster.run_checked_command("restore", "ads", cluster.directory / "backup")
        key = new_cluster.request("GET", "/v1/datasets/ads")[1].get("identity", {}).get("key")
        if key != ["order_id"]:
            pytest.fail(f"expected the key ['order_id'], actual {key}; stderr of the backup: {backup.stderr!r}")
