"""`table put` refuses keys and files that `load` accepts for the same property.

Input, each loaded as events and put as a lookup table:
  country   CSV with the unquoted keys NA and DE          "a value is required, and this one means null"
  boolean   NDJSON with the keys true and false           "expected text or an integer"
  decimal   NDJSON with the keys 19.5 and 0.25            "an id or label written as a floating-point number may have lost digits"
  quoted    tab-separated, with every field in quotes     "the quotes around some fields may be part of their values"
Parquet keys of the types date, boolean, double and decimal are refused with the same messages.
Got: exit status 1 with these messages.
Expected: each event has the values of its row. docs/tables.md states that a key is any property, and that files are
read like events.
Control: the keys are the words `north` and `south`, without quotes in the tab-separated files.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

EVENT = {"timestamp": "2026-03-01T10:00:00Z", "event_type": "click"}
INPUTS = {
    "country": ("csv", ["NA", "DE"]),
    "boolean": ("ndjson", [True, False]),
    "decimal": ("ndjson", [19.5, 0.25]),
    "quoted": ("tsv", ["north", "south"]),
}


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


def format_rows(extension, rows):
    if extension == "ndjson":
        return "".join(json.dumps(row) + "\n" for row in rows)
    delimiter, quote = (",", "") if extension == "csv" else ("\t", "" if IS_CONTROL else '"')
    lines = [list(rows[0])] + [list(row.values()) for row in rows]
    return "".join(delimiter.join(f"{quote}{field}{quote}" for field in line) + "\n" for line in lines)


def case():
    failures = []
    with Cluster() as cluster:
        for dataset_name, (extension, keys) in INPUTS.items():
            keys = ["north", "south"] if IS_CONTROL else keys
            events = [{"user_id": f"u{index}", **EVENT, "code": key} for index, key in enumerate(keys)]
            run_successfully(
                cluster, "load", dataset_name, cluster.write_file(f"events.{extension}", format_rows(extension, events))
            )
            rows = [{"code": key, "label": label} for key, label in zip(keys, ["first", "second"])]
            path = cluster.write_file(f"table.{extension}", format_rows(extension, rows))
            result = cluster.run_command("table", "put", dataset_name, "codes", path, "--key", "code")
            if result.returncode != 0:
                failures.append(f"{dataset_name}: {result.stderr.strip().replace(str(cluster.directory), '.')}")
            elif (counts := count_by_property(cluster, dataset_name, "codes.label")) != {"first": 1, "second": 1}:
                failures.append(f"{dataset_name}: expected one event for each label, got {counts}")
    check(not failures, "; ".join(failures))


run_case(case)
