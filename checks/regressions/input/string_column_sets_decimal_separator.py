"""A `string` property decides the decimal separator of another column, which multiplies its values by 1,000.

Input: a dataset that declares `weight=decimal` and `category_ids=string`. One event has weight 1.125 and
category_ids "3,7". It is written as (a) a comma-delimited file, (b) an HTTP live batch, (c) the dataset's own CSV export.
Got: weight 1125 in all three, without a warning. In (c) the load replaces the stored 1.125.
Expected: weight 1.125, or a diagnostic that asks for --decimal-separator. A column that the dataset declares as `string`
has no numbers, so it is no evidence of the separator.
Control: category_ids is "3;7".
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

CATEGORY_IDS = "3;7" if IS_CONTROL else "3,7"
CSV_TEXT = f'user_id,timestamp,event_type,event_id,weight,category_ids\nana,2026-03-01T10:00:00Z,ship,1,1.125,"{CATEGORY_IDS}"\n'


def run_successfully(cluster, *arguments, **options):
    result = cluster.run_command(*arguments, **options)
    if result.returncode != 0:
        raise RuntimeError(f"{arguments[0]} exited with {result.returncode}: {result.stderr}")
    return result


def has_diagnostic(result):
    """Return whether the command printed an error or a warning. In the control, either one is a failure."""
    check(result.returncode in (0, 1), f"exit status {result.returncode}: {result.stderr}")
    is_reported = "error:" in result.stderr or "warning:" in result.stderr
    check(not (IS_CONTROL and is_reported), f"unexpected diagnostic in the control: {result.stderr}")
    return is_reported


def count_by_property(cluster, dataset_name, property_name):
    """Return the event count of each value of `property_name`."""
    query = json.dumps({"type": "count", "breakdown": [property_name]})
    response = json.loads(run_successfully(cluster, "query", dataset_name, query, "--format", "json").stdout)
    return {row["group"][0]: row["events"] for row in response["rows"]}


def case():
    weights = {}
    with Cluster() as cluster:
        for dataset_name in ("file", "live", "export"):
            run_successfully(cluster, "dataset", "put", dataset_name, "weight=decimal", "category_ids=string")

        if not has_diagnostic(cluster.run_command("load", "file", cluster.write_file("events.csv", CSV_TEXT))):
            weights["file"] = list(count_by_property(cluster, "file", "weight"))

        status, commit = cluster.request("POST", "/v1/datasets/live/events", CSV_TEXT, {"Content-Type": "text/csv"})
        check(status == 200 or (status == 400 and not IS_CONTROL), f"live batch: status {status}, body {commit}")
        if status == 200:
            query = {"type": "count", "breakdown": ["weight"], "min_snapshot": commit["sequence"]}
            weights["live"] = [row["group"][0] for row in cluster.query("live", query)[1]["rows"]]

        event = {
            "user_id": "ana",
            "timestamp": "2026-03-01T10:00:00Z",
            "event_type": "ship",
            "event_id": 1,
            "weight": 1.125,
            "category_ids": CATEGORY_IDS,
        }
        run_successfully(cluster, "load", "export", cluster.write_file("events.ndjson", json.dumps(event) + "\n"))
        export_path = cluster.write_file(
            "export.csv", cluster.request("GET", "/v1/datasets/export/export?format=csv")[1]
        )
        cluster.run_command("load", "export", export_path)
        weights["export"] = list(count_by_property(cluster, "export", "weight"))
    wrong_weights = {name: values for name, values in weights.items() if values != [1.125]}
    check(not wrong_weights, f"expected weight 1.125, got {wrong_weights}")


run_case(case)
