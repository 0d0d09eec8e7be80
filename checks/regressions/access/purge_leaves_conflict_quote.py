"""`purge-status` reports completion while the catalog still has the user id and values of an expired or replaced event.

Steps: load a file in which one identity has two conflicting rows, so that the report quotes them. Delete all events with
`erase --before` (a time to live behaves alike); in a second dataset, delete them with `load --replace-from`. Run
`purge-status --wait` and search the data directories. The control deletes with `erase --to`.

Got: `"is_complete": true`, while catalog/raft/log of every voter has the user id and the email address of the deleted
event. After the replacement, a repeated commit of the first load also still returns them.
Expected: no file of a member has those bytes.

Cause: `redact_deletion` (crates/catalog/src/state/deletions.rs) does not raise `redacted_index` for `DeletionKind::Expiry`,
although the `RecordLoadReport` entry quotes rows. A replacement is a `LogRecord::Load`, for which `AdvanceLogFloor`
(crates/catalog/src/state/epochs.rs) does not call `redact_deletion`.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,event_id,email\n"


def run_successfully(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"
    return json.loads(result.stdout)


def find_files_containing(directory, text):
    paths = []
    for path in directory.rglob("*"):
        try:
            if path.is_file() and path.suffix != ".log" and text.encode() in path.read_bytes():
                paths.append(str(path.relative_to(directory)))
        except FileNotFoundError:
            continue
    return sorted(paths)


def case():
    with Cluster(node_options=["--flush-interval", "1s", "--snapshot-retention", "2s"]) as cluster:
        new_path = cluster.write_file("new.csv", HEADER + "other,2026-11-02T10:00:00Z,click,1,other@example.com\n")
        deletions = {
            "expired": ["erase", "expired", "--before", "2026-11-03T00:00:00Z"],
            "replaced": ["load", "replaced", new_path, "--replace-from", "2026-11-02", "--replace-to", "2026-11-03"],
        }
        remaining_paths = {}
        for dataset_name, arguments in deletions.items():
            email = f"alice.{dataset_name}@example.com"
            rows = [f"user{index},2026-11-02T10:00:00Z,click,1,\n" for index in range(500)]
            rows += [f"alice,2026-11-02T10:00:00Z,click,1,{value}\n" for value in [email, "typo@example.com"]]
            run_successfully(cluster, "load", dataset_name, cluster.write_file("old.csv", HEADER + "".join(rows)))
            if IS_CONTROL:
                arguments = ["erase", dataset_name, "--to", "2026-11-03"]
            sequence = run_successfully(cluster, *arguments, "--yes")["sequence"]
            assert run_successfully(cluster, "purge-status", sequence, "--wait")["is_complete"]
            remaining_paths[dataset_name] = find_files_containing(cluster.directory / "cluster", email)
        check(
            not any(remaining_paths.values()), f"the purge is complete, but deleted values remain in {remaining_paths}"
        )


run_case(case)
