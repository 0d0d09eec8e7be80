"""A file with day-first timestamps moves the events of another file of its load by a month, although that file proves month-first.

Steps: one `load` has two files. `us.csv` has the timestamp `03/04/2026 10:00` and the delivery date `03/25/2026`. `uk.csv` has
`25/03/2026 10:00` and `26/03/2026`.
Got: exit 0 and no warning. The event of `us.csv` is stored at April 3, with the delivery date March 25.
Expected: March 4, as when the file is loaded by itself, or an error that asks for `--date-order`. docs/loading.md: such a date is an
error in a load "with proof of both orders".
Cause: `join_surveys_lazily` (crates/formats/src/survey.rs) merges the files' evidence column by column, and `Survey::get_date_order`
ignores the proofs of properties once any file's timestamps have one. Only decimal separators are compared between files.
Control: each file has its own load.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,delivery\n"


def case():
    with Cluster(1) as cluster:
        paths = [
            cluster.write_file("us.csv", HEADER + "ana,03/04/2026 10:00,purchase,03/25/2026\n"),
            cluster.write_file("uk.csv", HEADER + "bob,25/03/2026 10:00,purchase,26/03/2026\n"),
        ]
        for load_paths in [[path] for path in paths] if IS_CONTROL else [paths]:
            result = cluster.run_command("load", "ads", *load_paths)
            if "--date-order" in result.stderr and not IS_CONTROL:
                return
            assert result.returncode == 0, result.stderr
        lines = cluster.request("GET", "/v1/datasets/ads/export?format=ndjson")[1].splitlines()
        event = next(event for event in map(json.loads, lines) if event["user_id"] == "ana")
        check(event["timestamp"] == "2026-03-04T10:00:00Z", f"the row of us.csv is stored as {event}")


run_case(case)
