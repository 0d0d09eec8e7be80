"""Repeating a failed restore overwrites the events that the dataset has got since, with exit 0.

Steps: back up 100 purchases with revenue 1 in two files. Move the second file away, as in an unfinished copy of the
backup; `restore` stages the first and fails. Load the same purchases with the corrected revenue 5, which is
acknowledged. Put the file back and repeat `restore`. `--control` leaves out the failed restore.

Got: exit 0 without a warning. The backup's older values replace the loaded ones: the revenue is 100 instead of 500. In
the control the command refuses with "has events; restore into a new dataset".

Expected: a refusal. docs/backup.md, Safety: "`restore` refuses a dataset that has events".

Cause: crates/backup/src/restore.rs:57 refuses only if `has_events && load.finished_parts.is_empty()`, so one staged
part turns the guard off for an hour, and the check of the offsets with it. The guard is not tested at the commit
either, so the same happens to events that arrive while a restore runs.
"""

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT = 100


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def write_purchases(cluster, revenue):
    rows = "".join(f"u{number},2026-11-01T10:00:00Z,purchase,e{number},{revenue}\n" for number in range(ROW_COUNT))
    return cluster.write_file(f"revenue-{revenue}.csv", "user_id,timestamp,event_type,event_id,revenue\n" + rows)


def case():
    with Cluster(1) as cluster:
        backup_directory = cluster.directory / "backup"
        run_checked_command(cluster, "load", "source", write_purchases(cluster, 1))
        run_checked_command(cluster, "backup", "source", backup_directory, "--file-events", ROW_COUNT // 2)
        if not IS_CONTROL:
            part_path = max(backup_directory.glob("part-*"))
            moved_path = part_path.rename(cluster.directory / "moved")
            assert cluster.run_command("restore", "ads", backup_directory, "--threads", 1).returncode != 0
            moved_path.rename(part_path)
        run_checked_command(cluster, "load", "ads", write_purchases(cluster, 5))
        result = cluster.run_command("restore", "ads", backup_directory)
        status, body = cluster.query("ads", {"type": "count", "sum": "revenue"})
        assert status == 200, body
        revenue = body["rows"][0]["sum"]
        check(
            result.returncode != 0 and revenue == 5 * ROW_COUNT,
            f"restore exits with {result.returncode} and the revenue is {revenue}, expected a refusal and 500",
        )


run_case(case)
