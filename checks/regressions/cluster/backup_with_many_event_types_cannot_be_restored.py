"""A backup with over 10,000 event types succeeds, and the cluster that wrote it cannot restore it.

Steps: one node with `--memory-limit 2GB`. (1) With release 0.3.0 (USERSEQ_RELEASED_BIN), load 12,000 event types and take a
backup. Upgrade, restore it, and load the same file into the original dataset again. (2) With the new build alone, load 6,000
types, erase an empty range, load 6,000 others, back up and restore. `--control` uses 8,000 types in all.

Got: both restores, and the repeated load, fail with 413 "the dataset would have 12000 distinct values of event_type".

Expected: they succeed. CHANGELOG.md: "Data that a release has stored opens in every later one"; docs/backup.md: a backup
restores "into a cluster of any size". A higher `--memory-limit` (500 KB per type) is the only way out.

Cause: `add_event_types` (crates/cluster/src/log/admission/event_types.rs) applies the limit to a restore, and counts the types
that the dataset already stores as new after an upgrade or a deletion of selected events.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

TYPE_COUNT = 8_000 if IS_CONTROL else 12_000


def write_events(cluster, name, indexes):
    rows = "".join(f"u{index % 100},2026-11-01T10:00:00Z,view_{index * 7919 % 100003}\n" for index in indexes)
    return cluster.write_file(name, "user_id,timestamp,event_type\n" + rows)


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def case():
    options = ["--memory-limit", "2GB"]
    with Cluster(1, node_options=options, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        path = write_events(cluster, "all.csv", range(TYPE_COUNT))
        run_checked_command(cluster, "load", "old", path)
        run_checked_command(cluster, "backup", "old", cluster.directory / "old-backup")
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        results = {
            "the restore of 0.3.0's backup": cluster.run_command(
                "restore", "old-copy", cluster.directory / "old-backup"
            ),
            "the repeated load": cluster.run_command("load", "old", path),
        }
        run_checked_command(cluster, "load", "new", write_events(cluster, "even.csv", range(0, TYPE_COUNT, 2)))
        run_checked_command(cluster, "erase", "new", "--from", "2020-01-01", "--to", "2020-01-02", "--yes")
        if (
            cluster.run_command("load", "new", write_events(cluster, "odd.csv", range(1, TYPE_COUNT, 2))).returncode
            == 0
        ):
            run_checked_command(cluster, "backup", "new", cluster.directory / "new-backup")
            results["the restore of a new backup"] = cluster.run_command(
                "restore", "new-copy", cluster.directory / "new-backup"
            )
        errors = {name: result.stderr.strip() for name, result in results.items() if result.returncode != 0}
        check(not errors, errors)


run_case(case)
