"""A reload doubles the rows with `NULL` after their dataset was moved by export into one with a declared `string`.

Steps: load day1.csv, whose `coupon` is only `NULL` and so is stored as null, and day2.csv, which makes it a `string`. Export
the dataset. Move it once with `dataset put` and `load`, and once with `ingest --add-columns`, which declares nothing.
Load day1.csv into each new dataset.
Got: both loads succeed, and each dataset has 3 events.
Expected: 2 events, as in the first dataset, where the load is refused (docs/loading.md, Rows that were read in another way).
Cause: an undone fix (journal/bugs/bug-batch-with-none-is-refused-beside-null.md) assumed that a property added as `string` by anything
but a load holds no null for a word. An export brings such nulls, and `ingest --add-columns` sends the same command as a declaration.
Control: the load of the export creates the dataset.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,coupon\n"


def count_events(cluster, name):
    snapshot = cluster.request("GET", f"/v1/datasets/{name}/tables")[1]["snapshot"]
    return sum(row["events"] for row in cluster.query(name, {"type": "count", "min_snapshot": snapshot})[1]["rows"])


def case():
    with Cluster(1) as cluster:
        first_path = cluster.write_file("day1.csv", HEADER + "ana,2026-11-01T10:00:00Z,buy,NULL\n")
        second_path = cluster.write_file("day2.csv", HEADER + "bob,2026-11-02T10:00:00Z,buy,FALL\n")
        for path in (first_path, second_path):
            cluster.run_command("load", "ads", path, check=True)
        export_directory = cluster.directory / "export"
        cluster.run_command("export", "ads", export_directory, check=True)
        event_counts = {}
        for name, properties, command in [
            ("declared", {"coupon": "string"}, ["load"]),
            ("ingested", {}, ["ingest", "--add-columns"]),
        ]:
            if not IS_CONTROL:
                assert cluster.request("PUT", f"/v1/datasets/{name}", {"properties": properties})[0] == 200
            cluster.run_command(*(["load"] if IS_CONTROL else command), name, export_directory, check=True)
            result = cluster.run_command("load", name, first_path)
            assert result.returncode == 0 or "would duplicate" in result.stderr, result.stderr
            event_counts[name] = count_events(cluster, name)
        check(set(event_counts.values()) == {2}, f"the event counts are {event_counts}, expected 2 each")


run_case(case)
