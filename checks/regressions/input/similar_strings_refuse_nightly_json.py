"""A nightly NDJSON file is refused as a duplicate of a CSV row, in a dataset to which no CSV was ever written.

Steps: a user searches for "red" and then "red " within one second, without ids. The NDJSON feed has delivered only the first.
Load the night's NDJSON file, which has both.
Got: the whole load fails with "loading it again would duplicate it". The same holds for a missing value beside "".
dad39a8 loads it.
Expected: two events. The file has the stored row itself, so that row is no other reading of the second one.
Cause: `check_row` (crates/formats/src/reload.rs) matches `CsvText` and `NullForBlank` against every stored row, also one
that another row of the same write equals exactly.
Control: the second search is "red s".
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    lines = [
        json.dumps({"user_id": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "search", "term": term}) + "\n"
        for term in ["red", "red s" if IS_CONTROL else "red "]
    ]
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"term": "string"}})[0] == 200
        cluster.run_command("ingest", "ads", cluster.write_file("feed.ndjson", lines[0])).check_returncode()
        result = cluster.run_command("load", "ads", cluster.write_file("night.ndjson", "".join(lines)))
        check(result.returncode == 0, result.stderr.strip())


run_case(case)
