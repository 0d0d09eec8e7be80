"""An unpaired quote in the CSV file of a table merges the following rows into one value.

Input: a lookup table with three rows, whose `title` fields are `"red shoes`, `hats` and `tv 55"`.
Got, without a warning: row_count 1. The keys b and c are missing, and their events have a null title.
Expected: three rows, or the error that `load` gives for the same fields ("a quoted field spans lines that look like
rows"). docs/tables.md states that files are read like events.
Control: the titles have no quotes.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

CSV_TEXT = 'sku,title,price\na,"red shoes,30\nb,hats,12\nc,tv 55",400\n'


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
        run_successfully(
            cluster, "load", "shop", cluster.write_file("events.csv", format_events("sku", ["a", "b", "c"]))
        )
        path = cluster.write_file("products.csv", CSV_TEXT.replace('"', "") if IS_CONTROL else CSV_TEXT)
        if has_diagnostic(cluster.run_command("table", "put", "shop", "products", path, "--key", "sku")):
            return
        counts = count_by_property(cluster, "shop", "products.price")
    check(counts == {30: 1, 12: 1, 400: 1}, f"expected one event for each price of 30, 12 and 400, got {counts}")


run_case(case)
