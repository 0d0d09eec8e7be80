"""`backup --snapshot` succeeds and can never be restored if a table's column has since become a property.

Steps: put the table `geo` with the column `city`, and note the snapshot. Drop the table, and add the property
`geo.city`, as when the feed starts to carry the value. Back up the noted snapshot and restore it. `--control` adds the
property `city` instead.

Got: `backup` exits with 0. Every `restore` fails: table "geo" and property "geo.city" clash.

Expected: a backup that restores, or a failed backup. docs/backup.md: "A backup is exactly one snapshot of one dataset,
with its tables"; "schema changes ... continue meanwhile".

Cause: `SnapshotPlan::create` (crates/backup/src/snapshot.rs) combines the tables of the snapshot with the newest
schema, from `get_dataset`. Without `--snapshot`, a change during the plan's count query has the same effect.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

CONTENT = "user_id,timestamp,event_type\na,2026-11-01T10:00:00Z,click\n"


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return result.stdout


def case():
    with Cluster(1) as cluster:
        backup_directory = cluster.directory / "backup"
        run_checked_command(cluster, "load", "ads", cluster.write_file("events.csv", CONTENT))
        table_path = cluster.write_file("geo.csv", "user_id,city\na,Berlin\n")
        output = run_checked_command(cluster, "table", "put", "ads", "geo", table_path, "--key", "user_id")
        snapshot = json.loads(output)["sequence"]
        assert cluster.request("DELETE", "/v1/datasets/ads/tables/geo")[0] == 200
        properties = {"city" if IS_CONTROL else "geo.city": "string"}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        result = cluster.run_command("backup", "ads", backup_directory, "--snapshot", snapshot)
        if result.returncode != 0:
            assert not IS_CONTROL, result.stderr
            return
        result = cluster.run_command("restore", "restored", backup_directory)
        check(result.returncode == 0, f"the backup succeeded, and its restore fails: {result.stderr.strip()}")


run_case(case)
