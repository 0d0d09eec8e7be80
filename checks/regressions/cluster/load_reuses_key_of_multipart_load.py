"""`load --idempotency-key KEY` acknowledges other files without storing them if `load-begin` used KEY.

Steps: commit nightly.csv with `load-begin --idempotency-key 2026-11-30`, `load-add` and `load-commit`. Then run
`load late.csv --idempotency-key 2026-11-30`. The control commits nightly.csv with `load --idempotency-key 2026-11-30`.

Got: exit status 0 and the report of the first commit. No row of late.csv is stored.
Expected: exit status 1 (409, "the idempotency key was used for load N, whose input differs"), as in the control,
or the rows of late.csv in the dataset.

Cause: `load-begin` sends no fingerprint, and `IdempotencyKey::conflicts_with` (crates/catalog/src/state/idempotency.rs)
reports a conflict only if both keys have one. `load_files` (crates/userseq/src/commands/load.rs) then returns
`load.committed` without comparing its fingerprint with `finished_attempts`, as `load-add` does.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

KEY = "2026-11-30"


def format_csv(event_type, row_count):
    rows = (f"user{index},2026-11-30T10:00:00Z,{event_type},{index}\n" for index in range(row_count))
    return "user_id,timestamp,event_type,event_id\n" + "".join(rows)


def run_successfully(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"
    return json.loads(result.stdout)


def case():
    with Cluster() as cluster:
        nightly_path = cluster.write_file("nightly.csv", format_csv("click", 100))
        late_path = cluster.write_file("late.csv", format_csv("purchase", 30))
        if IS_CONTROL:
            run_successfully(cluster, "load", "ads", nightly_path, "--idempotency-key", KEY)
        else:
            run_successfully(cluster, "load-begin", "ads", nightly_path, "--idempotency-key", KEY)
            run_successfully(cluster, "load-add", "ads", "--load", KEY, "--part", 0, nightly_path)
            run_successfully(cluster, "load-commit", "ads", "--load", KEY, "--parts", 1)
        result = cluster.run_command("load", "ads", late_path, "--idempotency-key", KEY)
        if result.returncode != 0:
            return
        query = {"type": "count", "min_snapshot": json.loads(result.stdout)["sequence"]}
        status, answer = cluster.query("ads", query)
        assert status == 200, answer
        event_count = answer["rows"][0]["events"]
        check(
            event_count == 130,
            f"the load of late.csv exited with 0 and printed {json.loads(result.stdout)}, "
            f"but the dataset has {event_count} events, expected 130",
        )


run_case(case)
