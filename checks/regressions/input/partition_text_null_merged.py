"""The partition of the text `NULL` is merged with the partition of null.

Input: the directories `coupon=NULL` and `coupon=__HIVE_DEFAULT_PARTITION__`, with one event each, and `coupon=spring`.
DuckDB 2.0 and pyarrow write the text "NULL" and a null in this way.
Got, without a warning: null 2, spring 1.
Expected: "NULL" 1, null 1, spring 1, or a diagnostic. The second directory shows which marker the writer uses, and
docs/loading.md states that `NULL` is text in a `string`.
Control: the text is `null`.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

COUPON = "null" if IS_CONTROL else "NULL"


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
    with Cluster() as cluster:
        for index, value in enumerate([COUPON, "__HIVE_DEFAULT_PARTITION__", "spring"]):
            cluster.write_file(f"events/coupon={value}/part-0.csv", format_events("revenue", ["5"], f"p{index}u"))
        if has_diagnostic(cluster.run_command("load", "shop", cluster.directory / "events")):
            return
        actual_counts = count_by_property(cluster, "shop", "coupon")
    expected_counts = {COUPON: 1, None: 1, "spring": 1}
    check(actual_counts == expected_counts, f"expected {expected_counts}, got {actual_counts}")


run_case(case)
