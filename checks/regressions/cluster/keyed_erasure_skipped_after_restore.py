"""An erasure that is repeated with its `Idempotency-Key` after a drop and a restore gets 200 and erases nothing.

Steps: back up a dataset. Erase `alice` with `Idempotency-Key: ticket-17`. Drop the dataset, and restore it under its name.
Repeat the erasure, as docs/deletion.md instructs ("After a restore, repeat the erasures that followed the backup").
Got: 200 with the sequence of the erasure in the dropped dataset. The restored dataset still has the events of `alice`, and
its `GET D/deletions` does not list the returned sequence.
Expected: the events are erased, or the request is refused. docs/backup.md says that "idempotency keys are not carried over",
and the keys of batches and loads do end with their dataset.
Cause: `Node::delete_events` (crates/cluster/src/deletion.rs:65) hashes the dataset's name into the key instead of its id, and
`DeleteEvents::apply` (crates/catalog/src/state/deletions.rs) returns the sequence of any deletion with that key without
comparing `dataset_id`.
Control: the repeated erasure has another key.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments, "--format", "json")
    assert result.returncode == 0, f"{arguments}: {result.stderr}"
    return json.loads(result.stdout)


def erase_user(cluster, key):
    return cluster.request("POST", "/v1/datasets/ads/deletions", {"user_ids": ["alice"]}, {"Idempotency-Key": key})


def case():
    with Cluster() as cluster:
        content = "user_id,timestamp,event_type\nalice,2026-11-01T10:00:00Z,click\nbob,2026-11-01T10:00:00Z,click\n"
        run_checked_command(cluster, "load", "ads", cluster.write_file("events.csv", content))
        run_checked_command(cluster, "backup", "ads", cluster.directory / "backup")
        status, first_reply = erase_user(cluster, "ticket-17")
        assert status == 200, first_reply
        run_checked_command(cluster, "dataset", "drop", "ads", "--yes")
        restore_sequence = run_checked_command(cluster, "restore", "ads", cluster.directory / "backup")["sequence"]
        status, reply = erase_user(cluster, "ticket-18" if IS_CONTROL else "ticket-17")
        if status == 409 and not IS_CONTROL:
            return
        assert status == 200, reply
        query = {"type": "timeline", "user_id": "alice", "min_snapshot": max(restore_sequence, reply["sequence"])}
        rows = cluster.query("ads", query)[1]["rows"]
        print("deletions:", cluster.request("GET", "/v1/datasets/ads/deletions"))
        check(
            not rows,
            f"the erasure after the restore (sequence {restore_sequence}) got 200 with {reply}, as the first did "
            f"({first_reply}), and alice still has {len(rows)} event",
        )


run_case(case)
