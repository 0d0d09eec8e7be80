"""`load` stores a column in the property of another column whose name lacks its punctuation.

Steps: load a file with `User ID` and `Clicks`, then one with `User ID` and `Clicks %`, with `--add-columns`.
Got: both succeed, and the dataset has only the property `clicks`.
Expected: two properties or an error.
Cause: a dataset does not record the column that a property was named after, and release 0.3.0 named `Clicks %` `clicks` too.
Control: the first column is `Clicks #`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        for index, column in enumerate(["Clicks #" if IS_CONTROL else "Clicks", "Clicks %"]):
            path = cluster.write_file("day.csv", f"User ID,timestamp,event_type,{column}\nana,2026-11-01,buy,5\n")
            result = cluster.run_command("load", "ads", path, "--add-columns")
            if index == 1 and "--rename" in result.stderr:
                return
            assert result.returncode == 0, result.stderr
        properties = cluster.request("GET", "/v1/datasets/ads")[1]["properties"]
        check(len(properties) == 2, f"two columns are stored in the properties {properties}")


run_case(case)
