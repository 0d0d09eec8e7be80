"""One load stores `clicks` of one file and `Clicks %` of another in one declared property.

Steps: declare `clicks`. Load a file with `user_id` and `clicks` together with one that has `User ID` and `Clicks %`.
Got: it succeeds, and `clicks` has the values of both columns.
Expected: an error that names `--rename`, as for two loads (docs/loading.md: Columns).
Cause: `list_new_columns` (crates/server/src/http/source_columns.rs) compared a column only with the plain ones of committed loads.
Control: the files are two loads.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"clicks": "integer"}})[0] == 200
        paths = [
            cluster.write_file("log.csv", "user_id,timestamp,event_type,clicks\nana,2026-11-01,buy,5\n"),
            cluster.write_file("sheet.csv", "User ID,timestamp,event_type,Clicks %\nben,2026-11-01,buy,77\n"),
        ]
        if IS_CONTROL:
            cluster.run_command("load", "ads", paths.pop(0)).check_returncode()
        for arguments in (paths, paths[::-1], [*paths, "--dry-run"]):
            result = cluster.run_command("load", "ads", *arguments)
            check(result.returncode != 0, "both columns are accepted for the property clicks")
            assert "--rename" in result.stdout + result.stderr, result.stderr
        cluster.run_command("load", "ads", *paths, "--rename", "Clicks %=clicks").check_returncode()


run_case(case)
