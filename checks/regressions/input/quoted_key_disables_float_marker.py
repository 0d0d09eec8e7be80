"""One quoted key such as "2.0" keeps the unquoted key `120.0` from matching events with exactly that text.

Steps: events have the strings `120.0`, `2.0` and `2`. Put a CSV table with the keys `120.0` and `"2.0"`.
Got: `120.0` matches no row, as on dad39a8. `2` matches the row of "2.0", which it does not on dad39a8.
Expected: `120.0` matches its row (docs/tables.md, Keys with two spellings), and the quoted key is exact.
Cause: `120.0` is stored as `120`, but `may_have_converted` (crates/model/src/query/key_reading.rs) concludes from the
remaining `2.0` that no key was converted. The marker's aliases also cover quoted keys.
Control: the table lacks the quoted key.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    event = {"user_id": "ana", "timestamp": "2026-11-01", "event_type": "open"}
    events = "".join(json.dumps({**event, "code": code}) + "\n" for code in ["120.0", "2.0", "2"])
    with Cluster(1) as cluster:
        cluster.run_command("load", "ads", cluster.write_file("events.ndjson", events), check=True)
        path = cluster.write_file("codes.csv", "code,label\n120.0,a\n" + ("" if IS_CONTROL else '"2.0",b\n'))
        cluster.run_command("table", "put", "ads", "codes", path, "--key", "code", check=True)
        rows = cluster.query("ads", {"type": "count", "breakdown": ["code", "codes.label"]})[1]["rows"]
        labels = dict(row["group"] for row in rows)
        check(labels["120.0"] == "a" and labels["2"] is None, f"the labels are {labels}")


run_case(case)
