"""An S3 load makes a column of numbers a `string` for good if one object has only quoted null words in it, and never warns.

Steps: a writer quotes every field and writes `"NULL"` for a missing value. The object of clicks has no revenue, and that of purchases
has 19.99 and 5. One load creates the dataset. A second dataset is loaded from an object with the revenues `19.99` and `12 EUR`.
Got: both exit with 0 and print no warning. `revenue` is a `string` in both, so its sum gets 400, and the type cannot be changed.
Expected: as from a local directory. The first is a `decimal` with the sum 24.99: "A missing dataset gets the properties of all objects"
(docs/sources.md). The second warns: "If a stray value makes a column of numbers a `string`, the load warns and names the row"
(docs/loading.md). `--dry-run` cannot show either, since it needs local files.
Cause: `POST D/objects/infer` returns only a type per object, and no notes. Only quoted null words give `string`
(`Evidence::get_property_type`), which `join_definitions` (crates/userseq/src/commands/load_objects.rs) joins with `decimal` to
`string`. `assign_types` gives an `unknown` property of an existing dataset the same type.
Control: the same files are loaded from a local directory.
Needs: s3_server.py.
"""

from s3_server import BUCKET_URL, S3Server

from harness import IS_CONTROL, Cluster, check, run_case

REVENUES = {"nulls/clicks.csv": ["NULL"], "nulls/purchases.csv": ["19.99", "5"], "stray/all.csv": ["19.99", "12 EUR"]}


def case():
    with S3Server() as server, Cluster(1, node_options=["--allow-location", BUCKET_URL]) as cluster:
        for key, values in REVENUES.items():
            rows = "".join(f'"ana","2026-11-02T10:00:00Z","event","{value}"\n' for value in values)
            server.objects[key] = f'"user_id","timestamp","event_type","revenue"\n{rows}'.encode()
            cluster.write_file(key, server.objects[key])
        root, problems = cluster.directory if IS_CONTROL else BUCKET_URL, []
        results = {name: cluster.run_command("load", name, f"{root}/{name}/") for name in ("nulls", "stray")}
        assert all(result.returncode == 0 for result in results.values()), results
        status, reply = cluster.query("nulls", {"type": "count", "sum": "revenue"})
        if status != 200 or reply["rows"][0]["sum"] != 24.99:
            problems.append(f"the sum of revenue got {status} {reply}, expected 24.99")
        if "12 EUR" not in results["stray"].stderr:
            problems.append(f"the load of a stray value printed {results['stray'].stderr!r}, expected a warning")
        check(not problems, "; ".join(problems))


run_case(case)
