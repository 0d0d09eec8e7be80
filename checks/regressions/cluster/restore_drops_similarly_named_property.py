"""Restoring a backup of 0.2.0 silently turns a property into null if a similar name was added during the backup.

Steps: with release 0.2.0 (USERSEQ_0_2_0_BIN), load 20,000 events with the property `campaign_id`. Start a backup, pause it,
add the property `campaignId` with `dataset put`, and let it finish. Restore it with the current release, and count by
`campaign_id`. `--control` adds `region` instead.

Got: the restore exits with 0 and has every event, but `campaign_id` is null in all parts written after the change.

Expected: all 20,000 events have their value. CHANGELOG.md, 0.3.0: "A backup did not restore if a property was added while it
ran. Such backups of earlier releases restore too."

Cause: crates/backup/src/restore.rs:170 drops the later columns through `ReadOptions::renames`, and `ColumnNames::rename`
(crates/formats/src/names.rs:130) matches those regardless of case and separators, and also drops `NAME.member` columns.
"""

import os
import signal

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case, wait_until

EVENT_COUNT = 20_000


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as old_cluster, Cluster(1) as cluster:
        rows = "".join(f"u{number},1790000000,click,spring\n" for number in range(EVENT_COUNT))
        run_checked_command(
            old_cluster,
            "load",
            "ads",
            old_cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign_id\n" + rows),
        )
        backup_directory = old_cluster.directory / "backup"
        backup = old_cluster.spawn_process(
            [
                old_cluster.binary_path,
                "backup",
                "ads",
                backup_directory,
                "--file-events",
                "25",
                "--threads",
                "1",
                "--url",
                old_cluster.urls[0],
            ]
        )
        wait_until(lambda: backup_directory.exists() and len(os.listdir(backup_directory)) > 2, 30, "the first part")
        backup.send_signal(signal.SIGSTOP)
        assert not (backup_directory / "manifest.json").exists()
        run_checked_command(
            old_cluster, "dataset", "put", "ads", "region=string" if IS_CONTROL else "campaignId=string"
        )
        backup.send_signal(signal.SIGCONT)
        assert backup.wait(60) == 0

        run_checked_command(cluster, "restore", "ads", backup_directory)
        rows = cluster.query("ads", {"type": "count", "breakdown": ["campaign_id"]})[1]["rows"]
        counts = {row["group"][0]: row["events"] for row in rows}
        check(
            counts == {"spring": EVENT_COUNT},
            f"the events by campaign_id are {counts}, expected {EVENT_COUNT} of spring",
        )


run_case(case)
