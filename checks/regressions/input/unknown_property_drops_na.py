"""The text `NA` is stored as null, without a warning, while a property's type is `unknown`.

Input: a first load whose `region` is empty. Then (a) `NA`, `EU`, `NA` on the standard input of `ingest`;
(b) a load of `NA`, `NA`, and a later load of `EU`.
Got: (a) the first `NA` is null and the second is "NA", in one batch; (b) both are null, and `region` is a `string`.
Expected: two events with "NA", or a diagnostic. A load that creates a dataset from the file of (b) does warn.
Control: the value is `US` instead of `NA`.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

REGION = "US" if IS_CONTROL else "NA"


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


def format_events(column_name, fields, user_prefix="u"):
    """Return CSV with one event for each of `fields`, which are written verbatim in the column `column_name`."""
    rows = (f"{user_prefix}{index},2026-03-01T10:00:00Z,click,{field}\n" for index, field in enumerate(fields))
    return f"user_id,timestamp,event_type,{column_name}\n" + "".join(rows)


def case():
    failures = []
    with Cluster() as cluster:
        for dataset_name in ("stream", "bulk"):
            run_successfully(
                cluster, "load", dataset_name, cluster.write_file("first.csv", format_events("region", [""]))
            )
        results = {
            "stream": cluster.run_command(
                "ingest", "stream", input=format_events("region", [REGION, "EU", REGION], "v")
            ),
            "bulk": cluster.run_command(
                "load", "bulk", cluster.write_file("second.csv", format_events("region", [REGION] * 2, "v"))
            ),
        }
        run_successfully(cluster, "load", "bulk", cluster.write_file("third.csv", format_events("region", ["EU"], "w")))
        for dataset_name, result in results.items():
            counts = count_by_property(cluster, dataset_name, "region")
            if not has_diagnostic(result) and counts.get(REGION) != 2:
                failures.append(f"{dataset_name}: expected 2 events with region {REGION}, got {counts}")
    check(not failures, "; ".join(failures))


run_case(case)
