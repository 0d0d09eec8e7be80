"""A first load is refused if one file has `event_id` and `eventId`, and another only `eventId`.

Steps: load both files into a new dataset. `eventId` is 4624 in the first and `ab12` in the second.
Got: "column "eventId", value "ab12": expected a value of type integer". Release 0.3.0 loads both files.
Expected: 2 events. A first load "gives each property the narrowest type that holds all its values" (docs/loading.md).
Cause: `load_files` (crates/userseq/src/commands/load.rs) adapts the options only to the existing schema, so inference takes the second
file's column for the id. `Units::new` (crates/formats/src/unit.rs) adapts them to the inferred schema, and reads it as the property.
Control: the second file has `event_id`.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type"


def case():
    with Cluster(1) as cluster:
        column = "event_id" if IS_CONTROL else "eventId"
        paths = [
            cluster.write_file("a.csv", f"{HEADER},event_id,eventId\nana,2026-11-01,buy,x1,4624\n"),
            cluster.write_file("b.csv", f"{HEADER},{column}\nben,2026-11-01,buy,ab12\n"),
        ]
        result = cluster.run_command("load", "ads", *paths)
        check(result.returncode == 0 or "--rename" in result.stderr, f"the load is refused: {result.stderr.strip()}")


run_case(case)
