"""The parts of an interrupted `export` stay beside those of its repetition, and loading them doubles events.

Steps: export 2,000 events without ids in 400 files, and press Ctrl-C after the first few. Commit one more event, as a
live feed does. Repeat the command, and load the directory into a new dataset. `--control` leaves out the interrupted
export.

Got: the second export and the load exit with 0 and no warning. The new dataset has the users of the first export's
parts twice.

Expected: 2,001 events, or a refusal by either command. docs/cli.md, export: "A file appears only when complete, and
loading them all gives the same answers".

Cause: `export_snapshot` (crates/backup/src/save.rs:22) neither removes its parts after a failure nor checks that the
location is empty, as `backup` does. The repetition has another snapshot, and so other file names. Unlike in the known
`killed_export_leaves_loadable_file`, these are finished files, and any failure of an export leaves them.
"""

import signal

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

HEADER = "user_id,timestamp,event_type\n"
USER_COUNT = 2000


def load_rows(cluster, user_ids):
    rows = "".join(f"{user_id},2026-11-01T10:00:00Z,click\n" for user_id in user_ids)
    result = cluster.run_command("load", "ads", cluster.write_file("events.csv", HEADER + rows))
    assert result.returncode == 0, result.stderr


def case():
    with Cluster(1) as cluster:
        load_rows(cluster, range(USER_COUNT))
        output_directory = cluster.directory / "export"
        arguments = ["export", "ads", output_directory, "--file-events", 5, "--threads", 1]
        if not IS_CONTROL:
            process = cluster.spawn_process([cluster.binary_path, *arguments, "--url", cluster.urls[0]])
            wait_until(lambda: len(list(output_directory.glob("*.parquet"))) >= 5, 30, "five exported files")
            process.send_signal(signal.SIGINT)
            assert process.wait() != 0, "the export finished before the signal"
        load_rows(cluster, ["late"])
        for command in (arguments, ["load", "copy", output_directory]):
            result = cluster.run_command(*command)
            if result.returncode != 0:
                assert not IS_CONTROL, result.stderr
                return
        event_count = cluster.query("copy", {"type": "count"})[1]["rows"][0]["events"]
        check(event_count == USER_COUNT + 1, f"the copy has {event_count} events, expected {USER_COUNT + 1}")


run_case(case)
