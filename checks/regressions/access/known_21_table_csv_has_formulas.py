"""The CSV exports of tables and audiences do not escape spreadsheet formulas.

Steps:
1. Put a table with the value `=1+1`, and save an audience that has the user `=2+2`.
2. Export both as CSV.
With --control, the values are read through flat results.

Got: cells that start with `=`.
Expected: no cell starts with `=`, as in a flat result.

Cause: `export_table` (crates/server/src/http/tables.rs) does not apply `escape_formula` (flat_results.rs).
"""

import csv
import io

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        events_path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type,campaign\n=2+2,2026-11-02T09:00:00Z,click,spring\n"
        )
        table_path = cluster.write_file("campaigns.csv", "campaign,advertiser\nspring,=1+1\n")
        for arguments in [
            ("load", "ads", events_path),
            ("table", "put", "ads", "campaigns", table_path, "--key", "campaign"),
            ("audience", "save", "ads", "everybody", '{"type": "users"}'),
        ]:
            process = cluster.run_command(*arguments)
            assert process.returncode == 0, process.stderr
        if IS_CONTROL:
            queries = [{"type": "count", "breakdown": ["campaigns.advertiser"]}, {"type": "users"}]
            responses = [cluster.request("POST", "/v1/datasets/ads/query?format=csv", query) for query in queries]
        else:
            responses = [
                cluster.request("GET", f"/v1/datasets/ads/tables/{name}/export?format=csv")
                for name in ("campaigns", "everybody")
            ]
        assert all(status == 200 for status, _ in responses), responses
        formulas = [
            cell
            for _, content in responses
            for row in csv.reader(io.StringIO(content.decode()))
            for cell in row
            if cell.startswith("=")
        ]
        check(not formulas, f"the CSV files have the unescaped cells {formulas}")


run_case(case)
