"""An interrupted restore of a backup with a report cannot be resumed with another `write` token.

Steps: on a secured node, back up a dataset with a report. Restore it with the `write` token `job-1` while the file of its events
is missing, which fails after the report is stored. Put the file back, and repeat the command with the `write` token `job-2`, as
after a rotation, which needs a new name. With --control, the repetition uses `job-1`.

Got: `report "daily" belongs to "job-1": token "job-2" has role write, and the request requires admin`, on every repetition.
Dropping the dataset needs `admin` too.
Expected: the restore finishes. docs/backup.md: "`restore` needs `write`", and "Repeat the command: finished files are skipped".

Cause: `restore_backup` (crates/backup/src/restore.rs:96) puts every report again, although `check_no_other_content` has found
that the stored ones equal those of the backup. Only their owner or an admin may do that.
"""

from harness import IS_CONTROL, Cluster, check, run_case


class SecuredCluster(Cluster):
    """A cluster with `--secret-file`."""

    def start(self):
        self.urls, self.secret_path = [f"127.0.0.1:{self.first_port}"], self.directory / "cluster.secret"
        assert self.run_command("secret", "create", self.secret_path).returncode == 0
        self.start_options += ["--secret-file", str(self.secret_path)]
        super().start()

    def run_with_token(self, name, *arguments):
        options = ["--secret-file", self.secret_path, "--name", name, "--role", "write"]
        token = self.run_command("token", "create", *options, check=True).stdout.strip()
        return self.run_command(*arguments, environment={"USERSEQ_TOKEN": token})


def case():
    with SecuredCluster(1) as cluster:
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n")
        backup_directory = cluster.directory / "backup"
        for arguments in (
            ("load", "ads", events_path),
            ("report", "save", "ads", "daily", '{"type": "count"}'),
            ("backup", "ads", backup_directory),
        ):
            result = cluster.run_with_token("analyst", *arguments)
            assert result.returncode == 0, result.stderr
        part_path = next(backup_directory.glob("part-*"))
        moved_path = part_path.rename(cluster.directory / "moved-part")
        assert cluster.run_with_token("job-1", "restore", "copy", backup_directory).returncode != 0
        moved_path.rename(part_path)
        result = cluster.run_with_token("job-1" if IS_CONTROL else "job-2", "restore", "copy", backup_directory)
        check(result.returncode == 0, f"the repeated restore failed: {result.stderr}")


run_case(case)
