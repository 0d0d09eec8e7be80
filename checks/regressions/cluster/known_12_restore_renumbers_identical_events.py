"""A restore renumbers identical events without an id, so later writes are dropped or doubled.

Steps: a client splits a file with two identical rows over two live batches, with `_occurrence` 0 and 1 as docs/loading.md
prescribes. In each scenario only the copy with number 1 is stored when the backup is taken:
- `replacement`: batch 0 commits, a range replacement begins, batch 1 commits, and the replacement deletes copy 0.
  After the restore, the client resends batch 1.
- `reordering`: batch 1 commits first. After the restore, the client sends batch 0.
The same batch goes to the source dataset and to the restored one. `--control` swaps the two numbers.

Got: `replacement` counts 2 clicks instead of 1 in the restored dataset: the resent event is doubled. `reordering` counts 1
instead of 2: an acknowledged event is dropped. The source dataset is right in both.
Expected: the restored dataset counts like the source.

Cause: exports are written with `WriteOptions::default()` (crates/server/src/http/export.rs), which omits the column
`_occurrence`, so the restore's load numbers identical rows from 0.
"""

from harness import IS_CONTROL, Cluster, check, run_case

STORED_OCCURRENCE, OTHER_OCCURRENCE = (0, 1) if IS_CONTROL else (1, 0)


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def request_json(cluster, method, path, body=None, headers=None):
    status, reply = cluster.request(method, f"/v1/datasets/{path}", body, headers)
    assert status == 200, reply
    return reply


def count_clicks(cluster, dataset_name, sequence):
    query = {"type": "count", "events": {"event": "click"}, "min_snapshot": sequence}
    return request_json(cluster, "POST", f"{dataset_name}/query", query)["rows"][0]["events"]


def send_click(cluster, dataset_name, occurrence):
    """Commit one click, and return the dataset's click count."""
    body = f"user_id,timestamp,event_type,_occurrence\nana,2026-06-01T10:00:00Z,click,{occurrence}\n"
    reply = request_json(cluster, "POST", f"{dataset_name}/events", body, {"Content-Type": "text/csv"})
    return count_clicks(cluster, dataset_name, reply["sequence"])


def prepare_replacement(cluster):
    send_click(cluster, "replacement", OTHER_OCCURRENCE)
    load = request_json(cluster, "POST", "replacement/loads", {"replace": {"from": "2026-06-01", "to": "2026-06-02"}})
    load_path = f"replacement/loads/{load['load_id']}"
    send_click(cluster, "replacement", STORED_OCCURRENCE)
    request_json(
        cluster,
        "PUT",
        f"{load_path}/parts/0/attempts/1/slices/0",
        "user_id,timestamp,event_type\nbo,2026-06-01T12:00:00Z,view\n",
        {"Content-Type": "text/csv"},
    )
    request_json(cluster, "PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
    assert count_clicks(cluster, "replacement", request_json(cluster, "POST", f"{load_path}/commit")["sequence"]) == 1


def case():
    with Cluster(1) as cluster:
        for name in ("replacement", "reordering"):
            request_json(cluster, "PUT", name, {})
        prepare_replacement(cluster)
        send_click(cluster, "reordering", STORED_OCCURRENCE)
        errors = []
        for name, occurrence, expected in (("replacement", STORED_OCCURRENCE, 1), ("reordering", OTHER_OCCURRENCE, 2)):
            run_checked_command(cluster, "backup", name, cluster.directory / name)
            run_checked_command(cluster, "restore", f"restored_{name}", cluster.directory / name)
            assert send_click(cluster, name, occurrence) == expected
            if (click_count := send_click(cluster, f"restored_{name}", occurrence)) != expected:
                errors.append(f"{name}: the restored dataset has {click_count} clicks, expected {expected}")
        check(not errors, "; ".join(errors))


run_case(case)
