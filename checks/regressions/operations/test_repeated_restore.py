"""A repeated restore changes nothing."""

import pytest

from support.harness import Cluster


def load_event(cluster):
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01,click,spring\n")
    cluster.run_checked_command("load", "ads", path)


@pytest.mark.parametrize("has_trigger", [True, False])
def test_repeated_restore_only_prints_its_commit(has_trigger):
    """Steps: restore a backup with a view and a dashboard, and delete both. With the trigger, repeat the restore."""
    with Cluster(1) as cluster, Cluster(1) as new_cluster:
        load_event(cluster)
        cluster.run_checked_command("sql", "CREATE VIEW clicks AS SELECT * FROM ads")
        cluster.run_checked_command("report", "save", "ads", "total", '{"type": "count"}')
        cluster.run_checked_command("dashboard", "save", "ads", "overview", "total")
        cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        new_cluster.run_checked_command("restore", "ads", cluster.directory / "backup")
        new_cluster.run_checked_command("sql", "DROP VIEW clicks")
        new_cluster.run_checked_command("dashboard", "delete", "ads", "overview")
        if has_trigger:
            new_cluster.run_checked_command("restore", "ads", cluster.directory / "backup")
        names = [
            item["name"]
            for kind in ("views", "dashboards")
            for item in new_cluster.request("GET", f"/v1/datasets/ads/{kind}")[1][kind]
        ]
        if names:
            pytest.fail(f"expected no view and no dashboard, actual {names}")
