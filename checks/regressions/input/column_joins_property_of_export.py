"""`load` stores a column in the property of another column, if an export has created the dataset.

Steps: load a file with `User ID` and `clicks`, and move the events to a new dataset by an export. Load `Clicks %` there.
Got: it succeeds, and `clicks` has the values of both columns.
Expected: two properties or an error.
Cause: an export, a backup and an earlier release do not record the column of a property (crates/catalog/src/state/source_columns.rs).
Control: the second file is loaded into the first dataset.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case() -> None:
    with Cluster(1) as cluster:

        def load_column(dataset, column):
            path = cluster.write_file("day.csv", f"User ID,timestamp,event_type,{column}\nana,2026-11-01,buy,5\n")
            return cluster.run_command("load", dataset, path)

        load_column("ads", "clicks").check_returncode()
        export_path = cluster.directory / "export.parquet"
        cluster.run_command("export", "ads", export_path).check_returncode()
        cluster.run_command("load", "moved", export_path).check_returncode()
        result = load_column("ads" if IS_CONTROL else "moved", "Clicks %")
        assert result.returncode == 0 or "--rename" in result.stderr, result.stderr
        check(result.returncode != 0, "both columns are stored in the property clicks")


run_case(case)
