"""The part files of one load read the same field in different ways, so the result depends on how the rows were split.

Input: one load of two CSV parts with the same header.
  version   part 0: 120.0, 119.0.1      part 1: 120.0
  amount    part 0: 1.250, "3,5"        part 1: 1.250
  due       part 0: 13/03/2026, soon    part 1: 13/03/2026
Got, without a warning: the groups 120.0 and 120; 1250 and 1.25; 13/03/2026 and 2026-03-13.
Expected: one group of 2 events for the repeated field, as when the rows are in one file, or a diagnostic.
Control: the rows are in one file.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

COLUMNS = {
    "version": ("string", "120.0", "119.0.1"),
    "amount": ("decimal", "1.250", '"3,5"'),
    "due": ("string", "13/03/2026", "soon"),
}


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
        for name, (property_type, repeated_field, other_field) in COLUMNS.items():
            run_successfully(cluster, "dataset", "put", name, f"{name}={property_type}")
            parts = (
                [[repeated_field, other_field, repeated_field]]
                if IS_CONTROL
                else [[repeated_field, other_field], [repeated_field]]
            )
            for index, fields in enumerate(parts):
                cluster.write_file(f"{name}/part-{index}.csv", format_events(name, fields, f"p{index}u"))
            if has_diagnostic(cluster.run_command("load", name, cluster.directory / name)):
                continue
            counts = count_by_property(cluster, name, name)
            if sorted(counts.values()) != [1, 2]:
                failures.append(f"{name}: expected one group for {repeated_field}, got {counts}")
    check(not failures, "; ".join(failures))


run_case(case)
