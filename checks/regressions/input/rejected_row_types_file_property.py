"""A row of a file that `load --rejected-rows` skips decides the types and readings of the valid rows.

Steps: load a CSV file with a repeated header line, as from `cat *.csv`, into a new dataset. With --control, the invalid row
has no property values.

Got: `revenue` is a `string`, with a warning, and cannot be summed. The date `13/03/2026` keeps its text, without a warning.
Expected: the properties and values of the valid rows alone. A load "gives each property the narrowest type that holds all its
values", and a column of unquoted dates becomes `2026-03-13` (docs/loading.md).

Cause: `survey.rs` and `infer.rs` (crates/formats/src) observe each cell without validating its row.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,revenue,signup_date\n"


def case():
    invalid_row = "ben,bad,buy,,\n" if IS_CONTROL else HEADER
    with Cluster(1) as cluster:
        text = f"{HEADER}ana,2026-11-01,buy,19.99,13/03/2026\n{invalid_row}cho,2026-11-01,buy,19.99,13/03/2026\n"
        path, rejected_path = cluster.write_file("events.csv", text), cluster.directory / "rejected.ndjson"
        result = cluster.run_command("load", "shop", path, "--rejected-rows", rejected_path)
        assert result.returncode == 0 and len(rejected_path.read_text().splitlines()) == 1, result.stderr
        status, reply = cluster.query("shop", {"type": "count", "breakdown": ["revenue", "signup_date"]})
        assert status == 200, reply
        groups = [row["group"] for row in reply["rows"]]
        check(groups == [[19.99, "2026-03-13"]], f"the stored values are {groups}")


run_case(case)
