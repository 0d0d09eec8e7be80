"""A restore gives the views of its backup, or warns that it does not."""

import pytest

CREATE_VIEW = "CREATE OR REPLACE VIEW rolled_back AS SELECT * FROM ads"


@pytest.mark.parametrize("is_view_replaced", [True, False])
def test_view_works_after_rollback(cluster, is_view_replaced):
    """Steps: back up a dataset with a view, add a property, drop the dataset, and restore it. The trigger is that the
    view's statement was run again to include that property.
    """
    path = cluster.write_file("a.csv", "user_id,timestamp,event_type\nana,2026-11-01,click\n")
    cluster.run_checked_command("load", "ads", path)
    cluster.run_checked_command("sql", CREATE_VIEW)
    cluster.run_checked_command("backup", "ads", cluster.directory / "backup")
    cluster.run_checked_command("dataset", "put", "ads", "coupon=string")
    if is_view_replaced:
        cluster.run_checked_command("sql", CREATE_VIEW)
    cluster.run_checked_command("dataset", "drop", "ads", "--yes")
    warnings = cluster.run_checked_command("restore", "ads", cluster.directory / "backup", "--with-erased-users").stderr
    result = cluster.run_command("sql", "SELECT * FROM rolled_back")
    cluster.run_checked_command("sql", "DROP VIEW rolled_back")
    if result.returncode != 0 and "rolled_back" not in warnings:
        pytest.fail(f"the restore printed only {warnings!r}, and the view gives {result.stderr!r}")
