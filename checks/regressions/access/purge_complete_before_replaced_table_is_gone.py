"""`purge-status` for the sequence of a `table put` is complete while the replaced rows are on every disk.

Steps, with `--flush-interval 2s --snapshot-retention 30s`:
1. Put a user table, and wait until the log is truncated.
2. Replace it with a table that lacks one user, and run `purge-status SEQUENCE --wait` with the printed sequence.
3. Search the data directories for that user's value.
Got: `is_complete` is true, and the value is in a run on all three nodes.
Expected: `is_complete` only once the replaced rows are gone, or an error.
Cause: `publish_table` (crates/catalog/src/state/tables.rs:112) only ends the range of the previous content. Its storage dataset
has no deletion until the snapshot floor passes, so `find_unpurged_files` (crates/cluster/src/replica/purge.rs:66) skips it.
`purge_complete_before_dropped_table_is_gone` shows the same for `table drop`.
Control: step 2 runs `erase` for that user.
"""

import json
from pathlib import Path

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

EMAIL = "hGfNcDsWeUoAiX"


def find_files(cluster, text):
    paths = []
    for path in (cluster.directory / "cluster").glob("node-*/**/*"):
        try:
            if path.is_file() and text.encode() in path.read_bytes():
                paths.append(str(path.relative_to(cluster.directory / "cluster")))
        except FileNotFoundError:
            pass
    return sorted(paths)


def run_checked_command(cluster, *arguments):
    process = cluster.run_command(*arguments, "--format", "json")
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


def put_table(cluster, rows):
    return run_checked_command(
        cluster,
        "table",
        "put",
        "ads",
        "crm",
        cluster.write_file("crm.csv", f"user_id,email\n{rows}"),
        "--key",
        "user_id",
    )


def case():
    with Cluster(3, node_options=["--flush-interval", "2s", "--snapshot-retention", "30s"]) as cluster:
        run_checked_command(
            cluster,
            "load",
            "ads",
            cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n"),
        )
        put_table(cluster, f"ana,{EMAIL}\nbob,other\n")
        wait_until(
            lambda: not any(any((Path(node["data_dir"]) / "slices").iterdir()) for node in cluster.nodes),
            60,
            "log truncation",
        )
        assert find_files(cluster, EMAIL)
        commit = (
            run_checked_command(cluster, "erase", "ads", "ana", "--yes")
            if IS_CONTROL
            else put_table(cluster, "bob,other\n")
        )
        process = cluster.run_command("purge-status", commit["sequence"], "--wait", "--format", "json", timeout=100)
        if process.returncode != 0:
            assert not IS_CONTROL, process.stderr
            return
        paths = find_files(cluster, EMAIL)
        check(not paths, f"purge-status printed {json.loads(process.stdout)}, but the replaced value is in {paths}")


run_case(case)
