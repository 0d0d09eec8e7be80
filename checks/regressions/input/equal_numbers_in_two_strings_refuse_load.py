"""The reload check takes `1.10` and `1.1` for one cell, although both properties are strings.

Steps: declare the strings `version` and `$version`. Under `User ID`, load a row with `version` 1.1, and then one of the
same user, time and type with `$version` 1.10.
Got: the second load is refused as a duplicate, with the advice to replace the time range, which deletes the first row.
Expected: two events, as on dad39a8. No `string` has ever read `1.10` as `1.1`.
Cause: `may_be_same_cell` (crates/formats/src/reload.rs) compares the readings of all types, not those of the two
properties.
Control: the second row has 1.20.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        properties = {"version": "string", "$version": "string"}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        for column, value in [("version", "1.1"), ("$version", "1.20" if IS_CONTROL else "1.10")]:
            text = f"User ID,timestamp,event_type,{column}\nana,2026-11-01,open,{value}\n"
            result = cluster.run_command("load", "ads", cluster.write_file("events.csv", text))
            check(result.returncode == 0, f"the load of {column} failed: {result.stderr}")


run_case(case)
