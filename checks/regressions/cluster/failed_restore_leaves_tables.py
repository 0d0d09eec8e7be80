"""A failed restore commits its tables and reports, and a restore of another backup keeps them.

Steps: back up a dataset (Sunday). Save an audience and a report, and back it up again (Monday). Damage the events' file
of Monday's backup. `restore` of Monday fails on the checksum. Restore Sunday's backup under the same name. `--control`
leaves out the failed restore.

Got: the failed restore leaves a dataset with Monday's audience and report. The second restore exits with 0 and no
warning, and the dataset is Sunday's events with Monday's audience and report, a state that no snapshot had. A query
with that audience gets 200, where Sunday's snapshot gives 400.

Expected: the tables and reports of Sunday's backup, or a refusal. docs/backup.md: "A restore is one atomic bulk load,
after which every query gives the answers of that snapshot."

Cause: crates/backup/src/restore.rs:63-75 commits each table and report before it has verified any file of events. Its
only guards (line 33, `restore_offsets`) concern events and offsets, so it accepts a dataset that has other tables.
"""

from harness import IS_CONTROL, Cluster, check, run_case

CONTENT = "user_id,timestamp,event_type\na,2026-11-01T10:00:00Z,click\nb,2026-11-01T10:00:00Z,click\n"


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def list_names(cluster, collection):
    status, body = cluster.request("GET", f"/v1/datasets/ads/{collection}")
    assert status == 200, body
    return [entry["name"] for entry in body[collection]]


def case():
    with Cluster(1) as cluster:
        sunday_directory, monday_directory = cluster.directory / "sunday", cluster.directory / "monday"
        run_checked_command(cluster, "load", "source", cluster.write_file("events.csv", CONTENT))
        run_checked_command(cluster, "backup", "source", sunday_directory)
        run_checked_command(cluster, "audience", "save", "source", "clickers", '{"type": "users"}')
        assert cluster.request("PUT", "/v1/datasets/source/reports/total", {"query": {"type": "count"}})[0] == 200
        run_checked_command(cluster, "backup", "source", monday_directory)
        if not IS_CONTROL:
            part_path = next(monday_directory.glob("part-*"))
            part_path.write_bytes(part_path.read_bytes()[:-1])
            assert "SHA-256" in cluster.run_command("restore", "ads", monday_directory).stderr
        result = cluster.run_command("restore", "ads", sunday_directory)
        if result.returncode != 0:
            assert not IS_CONTROL, result.stderr
            return
        names = list_names(cluster, "tables") + list_names(cluster, "reports")
        check(not names, f"the restore of a backup without tables and reports succeeds, and the dataset has {names}")


run_case(case)
