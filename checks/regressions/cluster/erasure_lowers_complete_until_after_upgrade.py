"""In a dataset that 0.2.0 loaded, an erasure lowers `complete_until` and changes the marks of other users.

Steps: with release 0.2.0 (USERSEQ_0_2_0_BIN), load clicks of 2026-11-01, 2026-11-02 and, for user z only, 2026-11-20.
Upgrade. Run a retention query, erase user z, and run it again. `--control` loads the events after the upgrade.

Got: `complete_until` goes from 2026-11-20T10:00:00Z back to 2026-11-02T10:00:00Z, and `complete_periods` of a cohort
without user z from 8 to 1.

Expected: both stay. docs/queries.md, Completeness: "Deleting events does not lower it".

Cause: the catalog never records the latest timestamp of the commits before the upgrade. `get_completeness`
(crates/catalog/src/state/completeness.rs:43) sets `unrecorded_until`, so each query looks for it among the events that
are still visible. That lasts until a commit has an event later than the upgrade, so for good in a historical dataset.
The known `new_cluster_treated_as_upgraded` reaches this path by mistake; its fix does not cover a real upgrade.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

EVENTS = [("a", "2026-11-01"), ("a", "2026-11-02"), ("b", "2026-11-01"), ("z", "2026-11-20")]
CONTENT = "user_id,timestamp,event_type\n" + "".join(f"{user_id},{date}T10:00:00Z,click\n" for user_id, date in EVENTS)
QUERY = {
    "type": "retention",
    "start": {"event": "click"},
    "return": {"event": "click"},
    "periods": 7,
    "to": "2026-11-02",
}


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, result.stderr


def get_answer(cluster):
    status, body = cluster.query("ads", QUERY)
    assert status == 200, body
    return {"complete_until": body["complete_until"], "rows": body["rows"]}


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_2_0_BIN")) as cluster:
        path = cluster.write_file("events.csv", CONTENT)
        if not IS_CONTROL:
            run_checked_command(cluster, "load", "ads", path)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        if IS_CONTROL:
            run_checked_command(cluster, "load", "ads", path)
        expected = get_answer(cluster)
        run_checked_command(cluster, "erase", "ads", "z", "--yes")
        actual = get_answer(cluster)
        check(actual == expected, f"after the erasure the answer is {actual}, expected {expected}")


run_case(case)
