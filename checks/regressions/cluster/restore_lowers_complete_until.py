"""A restored dataset has an earlier `complete_until` than its backup once the latest event was deleted.

Steps: load clicks of 2026-11-01, 2026-11-02 and, for user z only, 2026-11-20. Erase user z. Back up, and restore under
another name. Run one retention query and one daily count on both datasets. `--control` erases user b instead, who does
not have the latest event.

Got: the source and `manifest.json` have complete_until 2026-11-20T10:00:00Z, and the restored dataset has
2026-11-02T10:00:00Z. The cohort has `complete_periods` 1 instead of 8, and the count of 2026-11-02 is marked `open`.

Expected: equal answers. docs/queries.md, Completeness: "Deleting events does not lower it, and a restored dataset has
that of its backup."

Cause: crates/backup/src/restore.rs:78 passes the manifest's value as `CommitOptions::complete_until`, which
crates/cluster/src/load/commit.rs:92 uses only as an upper bound on the latest timestamp of the loaded rows.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

EVENTS = [("a", "2026-11-01"), ("a", "2026-11-02"), ("b", "2026-11-01"), ("z", "2026-11-20")]
QUERIES = [
    {"type": "retention", "start": {"event": "click"}, "return": {"event": "click"}, "periods": 7, "to": "2026-11-02"},
    {"type": "count", "interval": "day", "to": "2026-11-10"},
]


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr
    return json.loads(result.stdout)


def get_answer(cluster, dataset_name, query):
    status, body = cluster.query(dataset_name, query)
    assert status == 200, body
    return {"complete_until": body["complete_until"], "rows": body["rows"]}


def case():
    with Cluster(1) as cluster:
        rows = "".join(f"{user_id},{date}T10:00:00Z,click\n" for user_id, date in EVENTS)
        run_checked_command(
            cluster, "load", "source", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        )
        sequence = run_checked_command(cluster, "erase", "source", "b" if IS_CONTROL else "z", "--yes")["sequence"]
        assert cluster.query("source", {"type": "count", "min_snapshot": sequence})[0] == 200
        run_checked_command(cluster, "backup", "source", cluster.directory / "backup")
        run_checked_command(cluster, "restore", "restored", cluster.directory / "backup")
        for query in QUERIES:
            expected, actual = (get_answer(cluster, name, query) for name in ("source", "restored"))
            check(actual == expected, f"{query['type']}: the restored dataset gives {actual}, expected {expected}")


run_case(case)
