"""A resumed `restore` succeeds without a table of the backup, if that was dropped after the first attempt.

Steps: back up a dataset with a lookup table. Restore it while the file of its events is missing, which fails after the table is
stored. Drop that table, put the file back and repeat the command. With --control, the table is not dropped.

Got: exit 0 without a warning. The dataset has all events and no table, so a query of the table's column gets 400.
Expected: the table, or a refusal. docs/backup.md: "Then every query gives the answers of that snapshot".

Cause: `restore_backup` (crates/backup/src/restore.rs) skips each table whose load key has a commit, without checking that the
dataset still has the table of that commit. `check_table_is_restored` makes the same assumption, so a table that was put again
with the same columns and row count passes too, and the restored dataset answers with its values. The script tests both.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:

        def run_command(*arguments):
            result = cluster.run_command(*arguments)
            assert result.returncode == 0, result.stderr

        def put_table(dataset_name, label):
            path = cluster.write_file("table.csv", f"campaign,label\nspring,{label}\n")
            run_command("table", "put", dataset_name, "campaigns", path, "--key", "campaign")

        events = "user_id,timestamp,event_type,campaign\nana,1790000000,click,spring\n"
        run_command("load", "ads", cluster.write_file("events.csv", events))
        put_table("ads", "expected")
        backup_directory = cluster.directory / "backup"
        run_command("backup", "ads", backup_directory)
        part_path = next(backup_directory.glob("part-*"))
        failures = []
        for dataset_name in ("dropped", "replaced"):
            moved_path = part_path.rename(cluster.directory / "moved-part")
            assert cluster.run_command("restore", dataset_name, backup_directory).returncode != 0
            moved_path.rename(part_path)
            if not IS_CONTROL and dataset_name == "dropped":
                assert cluster.request("DELETE", "/v1/datasets/dropped/tables/campaigns")[0] == 200
            elif not IS_CONTROL:
                put_table(dataset_name, "other")
            result = cluster.run_command("restore", dataset_name, backup_directory)
            if result.returncode != 0:
                assert not IS_CONTROL and "campaigns" in result.stderr, result.stderr
                continue
            status, reply = cluster.query(dataset_name, {"type": "count", "breakdown": ["campaigns.label"]})
            if status != 200 or [row["group"] for row in reply["rows"]] != [["expected"]]:
                failures.append(f"{dataset_name}: {status} {reply.get('rows', reply)}, stderr {result.stderr!r}")
        check(not failures, f"restore succeeded, but the answers differ from the backup: {failures}")


run_case(case)
