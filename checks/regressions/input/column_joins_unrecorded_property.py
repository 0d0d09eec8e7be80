"""`load` stores a column in a property of another column, if the property has no recorded column.

Steps: load a file with `user_id` and `clicks`, then one with `User ID` and `Clicks %`, with `--add-columns`.
Got: both succeed, and `clicks` has the values of both columns.
Expected: two properties or an error.
Cause: only a header such as `User ID` records the column of a property (crates/catalog/src/state/source_columns.rs). A restore, a
declaration and an earlier release record none either.
Control: the first header has `User ID` too.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case() -> None:
    with Cluster(1) as cluster:
        for index, columns in enumerate(["User ID,clicks" if IS_CONTROL else "user_id,clicks", "User ID,Clicks %"]):
            path = cluster.write_file("day.csv", f"timestamp,event_type,{columns}\n2026-11-0{index + 1},buy,ana,5\n")
            result = cluster.run_command("load", "ads", path, "--add-columns")
            if index == 1 and "--rename" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        check(len(properties) == 2, f"two columns are stored in the properties {properties}")


run_case(case)
