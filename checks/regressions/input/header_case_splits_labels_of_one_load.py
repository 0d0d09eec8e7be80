"""One `load` stores one value in two spellings if its files spell the name of the column in different case.

Steps: two CSV files have the campaign `7.0` and the release `13/03/2026`. The first also has `101.0` and `soon`, and
capitalises the two column names. Both properties are strings.
Got: the groups `7` with `13/03/2026` and `7.0` with `2026-03-13`, without a warning. An S3 load does the same. Likewise
the `user_id` `7.0` is merged with `7`, although a file with `User ID` has `7.1` and so requires `--float-labels`.
Expected: one group of two events. A value "is settled by the other rows of its load", and "names match whatever their
case" (docs/loading.md).
Cause: `Survey::merge` and `Survey::find_column` (crates/formats/src/survey.rs) compare the files' names exactly.
Control: both headers are in lower case.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,Campaign,Release\n"


def case():
    with Cluster(1) as cluster:
        definition = {"properties": {"campaign": "string", "release": "string"}}
        assert cluster.request("PUT", "/v1/datasets/ads", definition)[0] in (200, 201)
        first_rows = "ana,2026-11-01,click,7.0,13/03/2026\nben,2026-11-01,click,101.0,soon\n"
        cluster.write_file("day/1.csv", (HEADER.lower() if IS_CONTROL else HEADER) + first_rows)
        cluster.write_file("day/2.csv", HEADER.lower() + "cho,2026-11-01,click,7.0,13/03/2026\n")
        result = cluster.run_command("load", "ads", cluster.directory / "day")
        assert result.returncode == 0, result.stderr
        rows = cluster.query("ads", {"type": "count", "breakdown": ["campaign", "release"]})[1]["rows"]
        counts = {tuple(row["group"]): row["events"] for row in rows}
        expected = {("7", "13/03/2026"): 2, ("101", "soon"): 1}
        check(counts == expected, f"the groups are {counts}, expected {expected}")


run_case(case)
