"""After the upgrade, `purge-status` is complete for an erasure of 0.3.0 while copies that 0.4.0 promises to cover remain.

Steps: with release 0.3.0 (USERSEQ_RELEASED_BIN), begin a load, add a part with a user's row, and erase that user. Wait until
the catalog has a checkpoint after the erasure. Stop the nodes and start the new build. Ask for the purge, and search the data
directories for the id. With --control, the erasure follows the upgrade.

Got: `"is_complete": true`, and the id is in `slices/` of every node.
Expected: a pending purge that names the load, as with --control. CHANGELOG.md, Upgrading from 0.3.0: "an earlier open load keeps
the purge pending". docs/deletion.md: the status "covers all deletions up to the sequence".

Cause: a checkpoint of 0.3.0 has no `PurgeRecord`. Without one, `find_later_deletion` (crates/catalog/src/state/purges.rs) takes
only replacements for earlier loads, although `earlier_scope.last_id` bounds the loads that may precede the deletion. For the
same reason such a load is never aborted as overdue.
"""

import json
import time

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

USER_ID = "erased.person@example.org"
HEADER = "user_id,timestamp,event_type\n"


def run_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def erase_user(cluster):
    """Erase the user, wait for the checkpoint that follows the truncation of the log, and return the sequence."""
    sequence = run_command(cluster, "erase", "ads", USER_ID, "--yes")["sequence"]
    time.sleep(12)
    return sequence


def list_files_with_id(cluster):
    paths = (cluster.directory / "cluster").glob("node-*/slices/**/*")
    return sorted(
        str(path.relative_to(cluster.directory))
        for path in paths
        if path.is_file() and USER_ID.encode() in path.read_bytes()
    )


def case():
    options = ["--flush-interval", "1s", "--snapshot-retention", "1s"]
    with Cluster(3, options, thread_count=1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        run_command(cluster, "load", "ads", cluster.write_file("base.csv", HEADER + "ana,2026-11-01,view\n"))
        run_command(cluster, "load-begin", "ads", "--idempotency-key", "nightly")
        path = cluster.write_file("nightly.csv", f"{HEADER}{USER_ID},2026-11-02,click\n")
        run_command(cluster, "load-add", "ads", "--load", "nightly", "--part", 0, path)
        sequence = None if IS_CONTROL else erase_user(cluster)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        sequence = sequence or erase_user(cluster)
        time.sleep(5)
        status = run_command(cluster, "purge-status", sequence)
        paths = list_files_with_id(cluster)
        check(not (status["is_complete"] and paths), f"the purge is complete, but {USER_ID} is in {paths}")


run_case(case)
