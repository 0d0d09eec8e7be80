"""`--rename eventId=event_id` merges `Clicks %` into `clicks`, although the file spells `user_id` exactly.

Steps: a dataset has the properties `eventId` and `clicks`, filled by a load. Load a file with `eventId` and `Clicks %`,
with --add-columns and the rename that CHANGELOG.md advises. Then load one with the new columns `$os` and `os`.
Got: the percentage 50 is stored in `clicks`, whose sum is 53, without a warning. The last load is refused.
Expected: the sum 3, and three new properties, as on dad39a8 and as for the same commands without that property.
Cause: `ColumnNames::new` (crates/formats/src/names.rs:100) sets `is_restyled` for that rename only if the dataset has
such a property. So the schema changes the other columns of a command that has always had the rename.
Control: the dataset's property is `orderId`.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type"
OPTIONS = ["--rename", "eventId=event_id", "--add-columns"]


def case():
    with Cluster(1) as cluster:

        def load_row(columns, values, *options):
            path = cluster.write_file("events.csv", f"{HEADER},{columns}\nana,2026-11-01,buy,{values}\n")
            return cluster.run_command("load", "ads", path, *options)

        assert load_row(f"event_id,{'orderId' if IS_CONTROL else 'eventId'},clicks", "e1,concert,3").returncode == 0
        results = [load_row("eventId,Clicks %", "e2,50", *OPTIONS), load_row("eventId,$os,os", "e3,a,b", *OPTIONS)]
        errors = [result.stderr.strip() for result in results if result.returncode]
        total = cluster.query("ads", {"type": "count", "sum": "clicks"})[1]["rows"][0]["sum"]
        check(total == 3 and not errors, f"the sum of clicks is {total}, and the errors are {errors}")


run_case(case)
