"""A file with decimal commas changes the numbers of another file of its load by a factor of 1,000, although that file proves points.

Steps: one `load` has two comma-delimited files. `us.csv` has the price `19.99`, the revenue `"1,200"` and the rate `1.125` in one row.
`de.csv` has `"19,99"`, `"950,50"` and `"1,5"`.
Got: exit 0 and no warning. The row of `us.csv` has the price 19.99, the revenue 1.2 and the rate 1125. Release 0.3.0 stores 1200 and 1.125.
Expected: those values, or an error that asks for `--decimal-separator`: "A value is never guessed" (docs/loading.md).
Cause: `join_surveys_lazily` (crates/formats/src/survey.rs) merges the files' evidence column by column, and
`Evidence::get_decimal_separator` lets a column's proof win, although it comes from a file that the value's own file contradicts.
Control: each file has its own load.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,price,revenue,rate\n"


def case():
    with Cluster(1) as cluster:
        properties = dict.fromkeys(["price", "revenue", "rate"], "decimal")
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        paths = [
            cluster.write_file("us.csv", HEADER + 'ana,2026-11-02T09:00:00Z,purchase,19.99,"1,200",1.125\n'),
            cluster.write_file("de.csv", HEADER + 'bob,2026-11-02T09:00:00Z,purchase,"19,99","950,50","1,5"\n'),
        ]
        for load_paths in [[path] for path in paths] if IS_CONTROL else [paths]:
            result = cluster.run_command("load", "ads", *load_paths)
            if "--decimal-separator" in result.stderr and not IS_CONTROL:
                return
            assert result.returncode == 0, result.stderr
        lines = cluster.request("GET", "/v1/datasets/ads/export?format=ndjson")[1].splitlines()
        event = next(event for event in map(json.loads, lines) if event["user_id"] == "ana")
        check((event["revenue"], event["rate"]) == (1200, 1.125), f"the row of us.csv is stored as {event}")


run_case(case)
