"""`load --idempotency-key KEY` commits an unfinished multi-part load of that name, and loses its own rows.

Steps: `load-begin --idempotency-key 2026-11-30` for a load of three parts, of which parts 0 and 1 are finished. Then run
`load other.csv --idempotency-key 2026-11-30`; other.csv has as many rows as part 0. The control uses another key.

Got: exit status 0. Parts 0 and 1 are committed and visible without `load-commit`, no row of other.csv is stored, and
part 2 can no longer be added.
Expected: 409 and no commit, or a commit of exactly the rows of other.csv.

Cause: `load-begin` sends no fingerprint, so `BeginLoad` (crates/catalog/src/state/loads.rs) returns the open load.
`load_files` (crates/userseq/src/commands/load.rs) ignores `finished_parts`, uploads its files as part 0 and commits.
`stage_slice` (crates/cluster/src/load/staging.rs) discards the slices of a finished part, and `finish_load_part`
(crates/cluster/src/load/mod.rs) compares only the event counts.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

KEY = "2026-11-30"


def format_csv(event_type):
    rows = (f"user{index},2026-11-30T10:00:00Z,{event_type},{index}\n" for index in range(100))
    return "user_id,timestamp,event_type,event_id\n" + "".join(rows)


def run_successfully(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"


def case():
    with Cluster() as cluster:
        paths = {name: cluster.write_file(f"{name}.csv", format_csv(name)) for name in ["part0", "part1", "other"]}
        run_successfully(cluster, "load-begin", "ads", paths["part0"], "--idempotency-key", KEY)
        for part in range(2):
            run_successfully(cluster, "load-add", "ads", "--load", KEY, "--part", part, paths[f"part{part}"])
        result = cluster.run_command("load", "ads", paths["other"], "--idempotency-key", "other" if IS_CONTROL else KEY)
        query = {"type": "count", "breakdown": ["event_type"]}
        if result.returncode == 0:
            query["min_snapshot"] = json.loads(result.stdout)["sequence"]
        status, answer = cluster.query("ads", query)
        assert status == 200, answer
        counts = {row["group"][0]: row["events"] for row in answer["rows"]}
        expected = {"other": 100} if result.returncode == 0 else {}
        check(
            counts == expected,
            f"the load of other.csv exited with {result.returncode}; the events by type are "
            f"{counts}, expected {expected}",
        )


run_case(case)
