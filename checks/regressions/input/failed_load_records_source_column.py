"""A load that commits nothing becomes the source column of a property for good, so the right files are refused.

Steps: the dataset has the property `cost`. A file with `User ID` and `Cost (€)` fails on conflicting ids. Load one with `Cost ($)`.
Got: "the columns "Cost (€)" and "Cost ($)" would both be the property "cost"", although the dataset has no event.
Expected: exit 0. A property remembers "the first column that filled it" (docs/loading.md), and a failed load commits nothing.
Cause: `check_reload` (crates/loader/src/lib.rs, crates/server/src/http/reload.rs) records the column before the rows are checked
or staged, and neither an abort nor a request removes it.
Control: the failed load is left out.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "User ID,timestamp,event_type,event_id"


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "integer"}})[0] == 200
        if not IS_CONTROL:
            content = f"{HEADER},Cost (€)\nana,2026-11-01,buy,1,5\nana,2026-11-01,buy,1,6\n"
            result = cluster.run_command("load", "ads", cluster.write_file("wrong.csv", content))
            assert result.returncode == 1 and "keep-first" in result.stderr, result.stderr
        path = cluster.write_file("right.csv", f"{HEADER},Cost ($)\nben,2026-11-02,buy,2,7\n")
        result = cluster.run_command("load", "ads", path)
        check(result.returncode == 0, f"the first valid load is refused: {result.stderr.strip()}")


run_case(case)
