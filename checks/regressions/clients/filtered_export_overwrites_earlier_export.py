"""A second filtered `export` into a directory silently overwrites the first if no commit lies between them.

Steps: load 100 events on each of two days. Export the first day with `--from` and `--to`, and then the second, into one
directory, as a loop that archives days does. `--control` uses a directory for each day.

Got: both commands exit with 0, and print the same file name. The directory has only the 100 events of the second day.
With a commit between the two commands it has all 200.

Expected: the events of both exports, or a refusal to overwrite other content.

Cause: `export_snapshot` (crates/backup/src/save.rs:35) names a file by dataset, snapshot and part, but not by the
filter, and `Location::write_file` replaces an existing file.
"""

import pyarrow.parquet as pq

from harness import IS_CONTROL, Cluster, check, run_case

DAYS = [1, 2]
USER_COUNT = 100


def case():
    with Cluster(1) as cluster:
        rows = "".join(f"u{number},2026-11-0{day}T10:00:00Z,click\n" for day in DAYS for number in range(USER_COUNT))
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        result = cluster.run_command("load", "ads", path)
        assert result.returncode == 0, result.stderr
        archive_directory, expected_count = cluster.directory / "archive", 0
        for day in DAYS:
            output_directory = archive_directory / str(day) if IS_CONTROL else archive_directory
            result = cluster.run_command(
                "export", "ads", output_directory, "--from", f"2026-11-0{day}", "--to", f"2026-11-0{day + 1}"
            )
            assert result.returncode == 0 or (day > 1 and not IS_CONTROL), result.stderr
            expected_count += USER_COUNT if result.returncode == 0 else 0
        row_count = sum(pq.read_metadata(path).num_rows for path in archive_directory.rglob("*.parquet"))
        check(row_count == expected_count, f"the exports succeeded with {expected_count} events, and left {row_count}")


run_case(case)
