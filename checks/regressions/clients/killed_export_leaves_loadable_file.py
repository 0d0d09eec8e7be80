"""A killed `export` leaves its temporary file, which `load` reads, so the repeated export loads with doubled events.

Steps: export a dataset of events without ids. Send SIGKILL to `export` between the write of its file and the rename, which
is the duration of an fsync. Repeat the export into the same directory, and load that directory into a new dataset.
Got: the directory has `ads-snapshot-S.parquet` and `ads-snapshot-S.parquet#1`. Both commands exit with 0, and the new dataset
has every event twice.
Expected: the same number of events as the source. docs/cli.md, export: "A file appears only when complete, and loading them
all gives the same answers".
Cause: `Location::write_file` (crates/backup/src/location.rs) uses `LocalFileSystem::put`, which stages the content as `NAME#N`.
`load` skips only names that start with `.` or `_`, and a later export does not remove the file.
Control: the first export is not killed.
Needs: a temporary directory on a disk, since fsync on tmpfs is too short to interrupt.
"""

import json
import os
import signal

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT, MAX_ATTEMPT_COUNT = 200_000, 20


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"
    return json.loads(result.stdout)


def has_complete_temporary_file(output_directory):
    try:
        return any(
            entry.stat().st_size > 0 and not entry.name.endswith(".parquet") and has_parquet_footer(entry.path)
            for entry in os.scandir(output_directory)
        )
    except OSError:
        return False


def has_parquet_footer(path):
    with open(path, "rb") as file:
        file.seek(-4, os.SEEK_END)
        return file.read() == b"PAR1"


def kill_export_before_rename(cluster, output_directory):
    """Return whether the export left a complete temporary file."""
    process = cluster.spawn_process(
        [cluster.binary_path, "export", "ads", output_directory, "--url", ",".join(cluster.urls)]
    )
    while process.poll() is None:
        if not IS_CONTROL and has_complete_temporary_file(output_directory):
            process.send_signal(signal.SIGKILL)
            process.wait()
    return has_complete_temporary_file(output_directory)


def case():
    with Cluster() as cluster:
        rows = "".join(
            f"user{index % 5000},{1790000000 + index},click,{os.urandom(24).hex()}\n" for index in range(EVENT_COUNT)
        )
        run_checked_command(
            cluster, "load", "ads", cluster.write_file("events.csv", f"user_id,timestamp,event_type,page\n{rows}")
        )
        for attempt in range(1 if IS_CONTROL else MAX_ATTEMPT_COUNT):
            output_directory = cluster.directory / f"export-{attempt}"
            if kill_export_before_rename(cluster, output_directory):
                break
        run_checked_command(cluster, "export", "ads", output_directory)
        sequence = run_checked_command(cluster, "load", "copy", output_directory)["sequence"]
        event_count = cluster.query("copy", {"type": "count", "min_snapshot": sequence})[1]["rows"][0]["events"]
        check(
            event_count == EVENT_COUNT,
            f"loading {sorted(os.listdir(output_directory))} gave {event_count} events, "
            f"expected {EVENT_COUNT} (attempt {attempt})",
        )


run_case(case)
