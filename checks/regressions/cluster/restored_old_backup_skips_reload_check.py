"""Over HTTP, a file that 0.2.0 misread is counted twice in a dataset restored from a backup of 0.2.0.

Steps: with release 0.2.0 (USERSEQ_0_2_0_BIN), load 1,000 rows whose user ids are spelled like `101.0`, and take a backup.
Restore it into a cluster of the current release. Send the same file to `POST /v1/datasets/ads/events`. `--control`
upgrades the data directory instead of restoring the backup.

Got: 200, and the dataset has 2,000 events. The upgraded dataset refuses the same request with 400, and `userseq ingest`
refuses the file for both.

Expected: 1,000 events. docs/loading.md, "Files that release 0.2.0 loaded": a write "is refused if one is stored in its old
spelling", and the rules hold for HTTP bodies too.

Cause: crates/server/src/http/reload.rs:11 skips the lookup unless `find_upgrade_time`
(crates/catalog/src/state/completeness.rs:56) finds that the dataset was created before this cluster's upgrade. A restore
creates a new dataset, and the manifest does not carry the age of its events.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

ROW_COUNT = 1000
CONTENT = "user_id,timestamp,event_type\n" + "".join(
    f"{100 + number}.0,2026-11-01T10:00:00Z,click\n" for number in range(ROW_COUNT)
)


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def check_resend(cluster):
    status, body = cluster.request("POST", "/v1/datasets/ads/events", CONTENT, {"Content-Type": "text/csv"})
    assert status in (200, 400, 409), body
    answer = cluster.query("ads", {"type": "count", "min_snapshot": body.get("sequence", 0)})[1]
    event_count = answer["rows"][0]["events"]
    check(
        event_count == ROW_COUNT,
        f"the batch got status {status}, and the dataset has {event_count} events, expected {ROW_COUNT}",
    )


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as old_cluster:
        run_checked_command(old_cluster, "load", "ads", old_cluster.write_file("events.csv", CONTENT))
        run_checked_command(old_cluster, "backup", "ads", old_cluster.directory / "backup")
        old_cluster.stop()
        if IS_CONTROL:
            old_cluster.binary_path = get_binary_path()
            old_cluster.start()
            return check_resend(old_cluster)
        with Cluster(1) as cluster:
            run_checked_command(cluster, "restore", "ads", old_cluster.directory / "backup")
            check_resend(cluster)


run_case(case)
