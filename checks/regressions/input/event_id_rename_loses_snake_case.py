"""The changelog's `--rename eventId=event_id` makes the other columns of a file unknown, if `eventId` is its only restyled name.

Steps: load a file with `user_id`, `eventId` and `Cost ($)`, which fills `cost`. Declare the property `eventId`. Load the file with the rename.
Got: "column "Cost ($)": unknown column".
Expected: exit 0 and 1 event. "To keep it as the id, pass `--rename eventId=event_id`" (CHANGELOG.md).
Cause: `ColumnNames::new` (crates/formats/src/names.rs) sets `is_restyled` from the names after renames.
Control: the file has `userId`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        header = ("userId" if IS_CONTROL else "user_id") + ",timestamp,event_type,eventId,Cost ($)"
        path = cluster.write_file("day.csv", f"{header}\nana,2026-11-01,buy,a,5\n")
        cluster.run_command("load", "ads", path).check_returncode()
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"eventId": "string"}})[0] == 200
        result = cluster.run_command("load", "ads", path, "--rename", "eventId=event_id")
        check(result.returncode == 0, f"the file is refused: {result.stderr.strip()}")


run_case(case)
