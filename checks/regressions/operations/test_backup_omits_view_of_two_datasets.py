"""A backup has every view that reads its dataset, or says that it lacks one."""

import pytest

from support.secured_cluster import SecuredCluster


@pytest.mark.parametrize("has_trigger", [True, False])
def test_backups_of_all_datasets_restore_shared_view_or_warn(has_trigger):
    """Steps: back up both datasets of a view, and restore them. With the trigger, each backup has a `--dataset` token."""
    with SecuredCluster(1) as cluster:
        admin_environment = {"USERSEQ_TOKEN": cluster.create_token("operator", "admin")}

        def run_as_admin(*arguments):
            return cluster.run_checked_command(*arguments, environment=admin_environment)

        names, messages = ["ads", "shop"], ""
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,view\n")
        for name in names:
            run_as_admin("load", name, path)
        run_as_admin("sql", "CREATE VIEW all_users AS SELECT user_id FROM ads UNION ALL SELECT user_id FROM shop")
        for name in names:
            token = cluster.create_token(f"backup-{name}", "read", *(["--dataset", name] if has_trigger else []))
            environment = {"USERSEQ_TOKEN": token}
            backup = cluster.run_checked_command("backup", name, cluster.directory / name, environment=environment)
            assert ("--dataset" in backup.stderr) == has_trigger, backup.stderr
            messages += backup.stderr
        run_as_admin("sql", "DROP VIEW all_users")
        for name in names:
            run_as_admin("dataset", "drop", name, "--yes")
        for name in names:
            messages += run_as_admin("restore", name, cluster.directory / name).stderr
        result = cluster.run_command("sql", "SELECT * FROM all_users", environment=admin_environment)
        if result.returncode != 0 and "view" not in messages:
            pytest.fail(f"the view is lost without a warning: {result.stderr}")
