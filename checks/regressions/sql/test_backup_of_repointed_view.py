"""A view that reads a dataset through another view is in its backup, and refuses a rename of its column."""

import pytest

from support.harness import Cluster

EVENTS = "user_id,timestamp,event_type,event_id,campaign\nana,2026-11-01,click,1,spring\n"
STATEMENT = "SELECT * FROM campaigns"


def create_views(cluster, is_repointed):
    """Create `campaigns` over `events` over `ads`. With `is_repointed`, `events` first reads `old_ads`."""
    for dataset_name in ("old_ads", "ads"):
        cluster.run_checked_command("load", dataset_name, cluster.write_file("events.csv", EVENTS))
    cluster.run_checked_command("sql", f"CREATE VIEW events AS SELECT * FROM {'old_ads' if is_repointed else 'ads'}")
    cluster.run_checked_command("sql", "CREATE VIEW campaigns AS SELECT campaign FROM events")
    cluster.run_checked_command("sql", "CREATE OR REPLACE VIEW events AS SELECT * FROM ads")
    cluster.run_checked_command("dataset", "drop", "old_ads", "--yes")
    assert "spring" in cluster.run_checked_command("sql", STATEMENT).stdout


@pytest.mark.parametrize("has_trigger", [True, False])
def test_backup_has_view_over_replaced_view(has_trigger):
    with Cluster(1) as cluster, Cluster(1) as new_cluster:
        create_views(cluster, has_trigger)
        backup = cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
        new_cluster.run_checked_command("restore", "ads", cluster.directory / "backup")
        result = new_cluster.run_command("sql", STATEMENT)
        if result.returncode != 0:
            pytest.fail(f"the restored view fails with {result.stderr!r}; backup printed {backup.stderr!r}")


@pytest.mark.parametrize("has_trigger", [True, False])
def test_view_over_replaced_view_refuses_rename(has_trigger):
    with Cluster(1) as cluster:
        create_views(cluster, has_trigger)
        rename = cluster.run_command("dataset", "rename-property", "ads", "campaign", "promotion")
        result = cluster.run_command("sql", STATEMENT)
        if result.returncode != 0:
            pytest.fail(f"the rename had exit code {rename.returncode}, and the view fails with {result.stderr!r}")
