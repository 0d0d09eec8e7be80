"""An id that a spreadsheet has cut to `1.23457E+11` is stored in an `integer` property, and merges distinct ad groups.

Steps: load a clean file whose `ad_group` has 12 digits, so it is an `integer`. Load a file that a spreadsheet has saved, in
which the ad groups 123456789012 and 123456789013 both read `1.23457E+11`. Put a lookup table with such a key.
Got: both commands exit with 0 and no warning. Both events have the ad group 123457000000, and so does the table's row.
Expected: an error. docs/loading.md: "a spreadsheet's `1.23457E+18` has lost digits, and is an error as an id, a label or an
`integer`". The same cell is refused in a `string` property and as `user_id`.
Cause: `Cell::parse_number` (crates/formats/src/parse/cell.rs) refuses an exponent only from 2^53, and never calls
`has_lost_digits`. A spreadsheet cuts every number of 12 digits or more, so E+11 to E+15 pass.
Control: the property is declared a `string`.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,ad_group\n"


def case():
    with Cluster(1) as cluster:
        if IS_CONTROL:
            assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"ad_group": "string"}})[0] == 200
        path = cluster.write_file("clean.csv", f"{HEADER}ana,2026-11-01,click,123456789012\n")
        cluster.run_command("load", "ads", path).check_returncode()
        rows = "ben,2026-11-02,click,1.23457E+11\ncho,2026-11-02,click,1.23457E+11\n"
        load = cluster.run_command("load", "ads", cluster.write_file("sheet.csv", HEADER + rows))
        path = cluster.write_file("groups.csv", "ad_group,name\n1.23457E+11,shoes\n")
        put = cluster.run_command("table", "put", "ads", "groups", path, "--key", "ad_group")
        rows = cluster.query("ads", {"type": "count", "breakdown": ["ad_group"]})[1]["rows"]
        check(
            load.returncode != 0 and put.returncode != 0,
            f"load exited with {load.returncode} and table put with {put.returncode}; the groups are {rows}",
        )


run_case(case)
