"""Columns whose names differ in more than case, spaces, `_` and `-` are merged into one property.

Input: (a) one NDJSON file with `userId`, in which one event has "Price ($)": 10 and another "Price (¥)": 700.
`$os` and `os`, or `Discount (%)` and `Discount`, behave in the same way.
(b) a dataset with `order_total` 10, then a load with --add-columns of {"order": {"total": 700}}.
Got, without a warning: one property (`price`, `order_total`) whose sum is 710.
Expected: two properties, or a diagnostic. One load of both rows of (b) does create two.
Control: (a) has `user_id`, so names are not converted to snake case; (b) is one load.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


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


def format_event(user_id, properties, user_column="user_id"):
    return (
        json.dumps({user_column: user_id, "timestamp": "2026-03-01T10:00:00Z", "event_type": "buy", **properties})
        + "\n"
    )


def list_property_names(cluster, dataset_name):
    return list(cluster.request("GET", f"/v1/datasets/{dataset_name}")[1]["properties"])


def case():
    with Cluster() as cluster:
        user_column = "user_id" if IS_CONTROL else "userId"
        rows = format_event("ana", {"Price ($)": 10}, user_column) + format_event(
            "ben", {"Price (¥)": 700}, user_column
        )
        results = {"symbols": cluster.run_command("load", "symbols", cluster.write_file("symbols.ndjson", rows))}

        flat_row, nested_row = format_event("ana", {"order_total": 10}), format_event("ben", {"order": {"total": 700}})
        first_path = cluster.write_file("first.ndjson", flat_row + (nested_row if IS_CONTROL else ""))
        run_successfully(cluster, "load", "nested", first_path)
        results["nested"] = cluster.run_command(
            "load", "nested", cluster.write_file("later.ndjson", nested_row), "--add-columns"
        )

        names = {
            name: list_property_names(cluster, name) for name, result in results.items() if not has_diagnostic(result)
        }
    merged_names = {dataset_name: value for dataset_name, value in names.items() if len(value) != 2}
    check(not merged_names, f"expected 2 properties in each dataset, got {merged_names}")


run_case(case)
