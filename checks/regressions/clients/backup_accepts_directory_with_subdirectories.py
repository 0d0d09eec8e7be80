"""`backup` writes into a location that is not empty, if it holds only directories.

Steps: create `events/date=2026-11-01/day.csv`, load `events`, and back up into `events`. `--control` backs up into an
empty directory.

Got: exit 0. The directory of source files now has `manifest.json` and a copy of every event as Parquet.

Expected: a refusal. docs/backup.md, Safety: "`backup` writes only into an empty location".

Cause: `Location::list_files` (crates/backup/src/location.rs:42) reads `objects` and ignores `common_prefixes`.
"""

from harness import IS_CONTROL, Cluster, check, run_case

CONTENT = "user_id,timestamp,event_type\na,2026-11-01T10:00:00Z,click\n"


def case():
    with Cluster(1) as cluster:
        events_directory = cluster.write_file("events/date=2026-11-01/day.csv", CONTENT).parents[1]
        result = cluster.run_command("load", "ads", events_directory)
        assert result.returncode == 0, result.stderr
        result = cluster.run_command("backup", "ads", cluster.directory / "empty" if IS_CONTROL else events_directory)
        assert result.returncode == 0 or not IS_CONTROL, result.stderr
        names = sorted(path.name for path in events_directory.iterdir())
        check(names == ["date=2026-11-01"], f"the backup was written beside other files: {names}")


run_case(case)
