"""A version in a `string` column lets a file with decimal commas multiply the numbers of another file by 1,000.

Steps: `app_version` is a declared `string`; `price`, `revenue` and `rate` are decimals. One `load` has two comma-delimited files.
`us.csv` has `19.99`, `"1,200"` and `1.125`. `de.csv` has `"19,99"`, `"950,50"` and `"1,5"`. Both have the version `2.1`.
Got: exit 0 and no warning. The row of `us.csv` has the price 19.99, the revenue 1.2 and the rate 1125.
Expected: 1200 and 1.125, or an error that asks for `--decimal-separator`, as with the version `v2.1`.
Cause: `join_surveys_lazily` (crates/formats/src/survey.rs:36) takes each file's proof from `join_number_evidence(|_| false)`, which
includes string columns. `de.csv` then has both separators, for which `get_separator_proof` returns no proof at all. So the
load has only the proof of points, and the commas of `de.csv` still decide the merged columns. A numeric column with points in
`de.csv`, such as a latitude, has the same effect.
Control: the version is `v2.1`.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,app_version,price,revenue,rate\n"
VERSION = "v2.1" if IS_CONTROL else "2.1"


def case():
    with Cluster(1) as cluster:
        properties = {"app_version": "string", **dict.fromkeys(["price", "revenue", "rate"], "decimal")}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        paths = [
            cluster.write_file("us.csv", f'{HEADER}ana,2026-11-02T09:00:00Z,buy,{VERSION},19.99,"1,200",1.125\n'),
            cluster.write_file("de.csv", f'{HEADER}bob,2026-11-02T09:00:00Z,buy,{VERSION},"19,99","950,50","1,5"\n'),
        ]
        result = cluster.run_command("load", "ads", *paths)
        if "--decimal-separator" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
        lines = cluster.request("GET", "/v1/datasets/ads/export?format=ndjson")[1].splitlines()
        event = next(event for event in map(json.loads, lines) if event["user_id"] == "ana")
        check((event["revenue"], event["rate"]) == (1200, 1.125), f"the row of us.csv is stored as {event}")


run_case(case)
