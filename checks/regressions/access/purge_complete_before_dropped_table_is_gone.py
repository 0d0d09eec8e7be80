"""`purge-status` for the sequence that `table drop` printed is complete while every row of the table is on disk.

Steps, with default settings:
1. Put a user table, and wait until the log is truncated.
2. Run `table drop`, and `purge-status SEQUENCE --wait` with the printed sequence.
3. Search the data directories for a value of the table.
With --control, step 2 runs `dataset drop` instead.

Got: `is_complete` is true, and the value is in a run on all three nodes. The rows can still be exported at the earlier snapshot.
Expected: `is_complete` only once the rows are gone, as for `dataset drop` ("the sequence that erase or drop printed"), or an error.

Cause: `DropTable` (crates/catalog/src/state/tables.rs) commits only a gap. The storage dataset has no deletion until the
snapshot floor passes, so `find_unpurged_files` (crates/cluster/src/replica/purge.rs:66) skips it.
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
    process = cluster.run_command(*arguments, "--format", "json", timeout=200)
    assert process.returncode == 0, process.stderr
    return json.loads(process.stdout)


def case():
    with Cluster(3) as cluster:
        run_checked_command(
            cluster,
            "load",
            "ads",
            cluster.write_file("events.csv", "user_id,timestamp,event_type\nana,1790000000,click\n"),
        )
        table_path = cluster.write_file("crm.csv", f"user_id,email\nana,{EMAIL}\n")
        run_checked_command(cluster, "table", "put", "ads", "crm", table_path, "--key", "user_id")
        wait_until(
            lambda: not any(any((Path(node["data_dir"]) / "slices").iterdir()) for node in cluster.nodes),
            120,
            "log truncation",
        )
        assert find_files(cluster, EMAIL)
        arguments = ["dataset", "drop", "ads"] if IS_CONTROL else ["table", "drop", "ads", "crm"]
        sequence = run_checked_command(cluster, *arguments, "--yes")["sequence"]
        process = cluster.run_command("purge-status", sequence, "--wait", "--format", "json", timeout=200)
        if process.returncode != 0:
            assert not IS_CONTROL, process.stderr
            return
        paths = find_files(cluster, EMAIL)
        check(not paths, f"purge-status printed {process.stdout.strip()}, but the table's value is in {paths}")


run_case(case)
