"""A file with an empty column `geo` beside `geo.city` cannot create a dataset, even if it is the product's own export.

Input: (a) CSV with an empty `geo` and a `geo.city`, as pandas.json_normalize writes it if some rows have "geo": null.
(b) NDJSON with "geo": null is loaded, then NDJSON with "geo": {"city": "Lyon"} and --add-columns. The dataset is exported,
and the export is loaded into a new dataset.
Got: both loads fail with 'column "geo": unknown column ...; add it to the dataset with --add-columns', also with that option.
Expected: 2 events, of which one has geo.city Lyon. docs/loading.md states that loading an export creates an identical dataset.
Control: the empty column is called `note`.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

EMPTY_COLUMN = "note" if IS_CONTROL else "geo"
EVENT = {"timestamp": "2026-03-01T10:00:00Z", "event_type": "click"}


def run_successfully(cluster, *arguments, **options):
    result = cluster.run_command(*arguments, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments[0]} exited with {result.returncode}: {result.stderr}")
    return result


def count_by_property(cluster, dataset_name, property_name):
    """Return the event count of each value of `property_name`."""
    query = json.dumps({"type": "count", "breakdown": [property_name]})
    response = json.loads(run_successfully(cluster, "query", dataset_name, query, "--format", "json").stdout)
    return {row["group"][0]: row["events"] for row in response["rows"]}


def format_events(column_name, fields, user_prefix="u"):
    """Return CSV with one event for each of `fields`, which are written verbatim in the column `column_name`."""
    rows = (f"{user_prefix}{index},2026-03-01T10:00:00Z,click,{field}\n" for index, field in enumerate(fields))
    return f"user_id,timestamp,event_type,{column_name}\n" + "".join(rows)


def case():
    failures = []
    with Cluster() as cluster:
        csv_path = cluster.write_file("events.csv", format_events(f"{EMPTY_COLUMN},geo.city", [",", ",Lyon"]))
        first_path = cluster.write_file(
            "first.ndjson", json.dumps({"user_id": "ana", **EVENT, EMPTY_COLUMN: None}) + "\n"
        )
        later_path = cluster.write_file(
            "later.ndjson", json.dumps({"user_id": "ben", **EVENT, "geo": {"city": "Lyon"}}) + "\n"
        )
        run_successfully(cluster, "load", "source", first_path)
        run_successfully(cluster, "load", "source", later_path, "--add-columns")
        run_successfully(cluster, "export", "source", cluster.directory / "export")
        for dataset_name, path in (("csv", csv_path.name), ("export", "export")):
            result = cluster.run_command("load", dataset_name, path, cwd=cluster.directory)
            if result.returncode != 0:
                failures.append(f"{dataset_name}: {result.stderr.strip()}")
            elif (counts := count_by_property(cluster, dataset_name, "geo.city")) != {None: 1, "Lyon": 1}:
                failures.append(f"{dataset_name}: expected one null and one Lyon, got {counts}")
    check(not failures, "; ".join(failures))


run_case(case)
