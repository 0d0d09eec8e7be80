"""A CSV field that is identical in the events and in a lookup table does not match.

The events' field is normalized as a property, but the table's key is read as a `user_id`.

Input: the same unquoted fields in the key column of both files.
  boolean   True, False             stored in events as true, false
  decimal   19.50, 0.10             19.5, 0.1
  date      13/03/2026, 14/03/2026  2026-03-13, 2026-03-14
  version   2.0, 2.1.3              unchanged, but the table's key 2.0 becomes 2
  padded    "spring " and " summer" without the quotes; trimmed in events only
Got: `table put` succeeds without a warning, and the table's column is null for those events.
Expected: each event has the values of its row, or `table put` prints a diagnostic.
Control: the same keys in their normalized spelling.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

KEYS = {
    "boolean": ["true", "false"] if IS_CONTROL else ["True", "False"],
    "decimal": ["19.5", "0.1"] if IS_CONTROL else ["19.50", "0.10"],
    "date": ["2026-03-13", "2026-03-14"] if IS_CONTROL else ["13/03/2026", "14/03/2026"],
    "version": ["2.1", "2.1.3"] if IS_CONTROL else ["2.0", "2.1.3"],
    "padded": ["spring", "summer"] if IS_CONTROL else ["spring ", " summer"],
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
    failures, expected_counts = [], {"first": 1, "second": 1}
    with Cluster() as cluster:
        for dataset_name, keys in KEYS.items():
            run_successfully(
                cluster, "load", dataset_name, cluster.write_file("events.csv", format_events("code", keys))
            )
            table_path = cluster.write_file("table.csv", f"code,label\n{keys[0]},first\n{keys[1]},second\n")
            if has_diagnostic(cluster.run_command("table", "put", dataset_name, "codes", table_path, "--key", "code")):
                continue
            actual_counts = count_by_property(cluster, dataset_name, "codes.label")
            if actual_counts != expected_counts:
                failures.append(f"{dataset_name} keys {keys}: got {actual_counts}")
    check(not failures, f"expected {expected_counts}; " + "; ".join(failures))


run_case(case)
