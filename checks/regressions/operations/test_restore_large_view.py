"""No view stops a restore, whether it exceeds the limit on a request's body or the node refuses it."""

import hashlib
import json

import pytest

PROPERTY_COUNT = 1000
PROPERTY_NAME_BYTES = 256


@pytest.mark.parametrize("dataset_count", [5, 3])
def test_backup_with_view_of_wide_datasets_can_be_restored(cluster, dataset_count):
    """Steps: replace a view by one that reads wide datasets, back up the first, drop it and the view, and restore."""
    names = [f"ads_{number}" for number in range(dataset_count)]
    properties = {f"p{number}_".ljust(PROPERTY_NAME_BYTES, "x"): "string" for number in range(PROPERTY_COUNT)}
    for name in names:
        status, reply = cluster.request("PUT", f"/v1/datasets/{name}", {"properties": properties})
        assert status == 200, reply
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,view\n")
    cluster.run_checked_command("load", names[0], path)
    union = " UNION ALL ".join(f"SELECT user_id FROM {name}" for name in names)
    cluster.run_checked_command("sql", f"CREATE VIEW all_users AS SELECT user_id FROM {names[0]}")
    cluster.run_checked_command("sql", f"CREATE OR REPLACE VIEW all_users AS {union}")
    cluster.run_checked_command("backup", names[0], cluster.directory / "backup")
    cluster.run_checked_command("sql", "DROP VIEW all_users")
    cluster.run_checked_command("dataset", "drop", names[0], "--yes")
    restore = cluster.run_command("restore", names[0], cluster.directory / "backup")
    if restore.returncode != 0:
        pytest.fail(f"the restore failed: {restore.stderr}")
    assert "ana" in cluster.run_checked_command("sql", "SELECT user_id FROM all_users").stdout
    cluster.run_checked_command("sql", "DROP VIEW all_users")


def test_view_beyond_a_limit_of_the_parser_is_skipped_with_a_warning(cluster):
    """The manifest gets a view with more nested parentheses than the parser accepts, as that of another release may."""
    path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,view\n")
    cluster.run_checked_command("load", "nested", path)
    cluster.run_checked_command("sql", "CREATE VIEW deep AS SELECT 12345 AS number FROM nested")
    cluster.run_checked_command("sql", "CREATE VIEW plain AS SELECT user_id FROM nested")
    directory = cluster.directory / "nested-backup"
    cluster.run_checked_command("backup", "nested", directory)
    for name in ["deep", "plain"]:
        cluster.run_checked_command("sql", f"DROP VIEW {name}")
    cluster.run_checked_command("dataset", "drop", "nested", "--yes")
    document = json.loads((directory / "manifest.json").read_text())
    content = json.dumps(document["content"]).replace("SELECT 12345", "SELECT " + "(" * 400 + "1" + ")" * 400)
    document["sha256"] = hashlib.sha256(content.encode()).hexdigest()
    (directory / "manifest.json").write_text(json.dumps({**document, "content": None}).replace("null", content))
    assert 'view "deep" is not restored' in cluster.run_checked_command("restore", "nested", directory).stderr
    assert "ana" in cluster.run_checked_command("sql", "SELECT user_id FROM plain").stdout
