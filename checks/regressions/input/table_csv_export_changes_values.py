"""`table export` to CSV followed by `table put` changes the values of the table.

Input: two lookup tables that are put from NDJSON, exported to CSV and put again under the same name.
(a) The `string` column `version` has "1.10" and "1.1".
(b) The `string` column `category_ids` has "3,7" and "4,12", and the `decimal` column `weight` has 1.125 and 2.375.
Got, without a warning: (a) both versions are the decimal 1.1; (b) category_ids 3.7 and 4.12, weight 1125 and 2375.
Expected: the same rows, as docs/tables.md states ("Exports have the exact values, so that `put` reads them back"),
or a diagnostic.
Control: the export is NDJSON.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

TABLES = {
    "versions": [{"sku": "a", "version": "1.10"}, {"sku": "b", "version": "1.1"}],
    "weights": [
        {"sku": "a", "category_ids": "3,7", "weight": 1.125},
        {"sku": "b", "category_ids": "4,12", "weight": 2.375},
    ],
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


def format_events(column_name, fields, user_prefix="u"):
    """Return CSV with one event for each of `fields`, which are written verbatim in the column `column_name`."""
    rows = (f"{user_prefix}{index},2026-03-01T10:00:00Z,click,{field}\n" for index, field in enumerate(fields))
    return f"user_id,timestamp,event_type,{column_name}\n" + "".join(rows)


def read_table_rows(cluster, table_name):
    path = cluster.directory / f"{table_name}-rows.ndjson"
    run_successfully(cluster, "table", "export", "shop", table_name, path)
    return sorted(map(json.loads, path.read_text().splitlines()), key=lambda row: row["sku"])


def case():
    failures = []
    with Cluster() as cluster:
        run_successfully(cluster, "load", "shop", cluster.write_file("events.csv", format_events("sku", ["a", "b"])))
        for table_name, expected_rows in TABLES.items():
            source_path = cluster.write_file(
                f"{table_name}.ndjson", "".join(json.dumps(row) + "\n" for row in expected_rows)
            )
            run_successfully(cluster, "table", "put", "shop", table_name, source_path, "--key", "sku")
            export_path = cluster.directory / f"{table_name}-export.{'ndjson' if IS_CONTROL else 'csv'}"
            export_result = run_successfully(cluster, "table", "export", "shop", table_name, export_path)
            put_result = cluster.run_command("table", "put", "shop", table_name, export_path, "--key", "sku")
            actual_rows = read_table_rows(cluster, table_name)
            if actual_rows != expected_rows and not (has_diagnostic(export_result) or has_diagnostic(put_result)):
                failures.append(f"{table_name}: expected {expected_rows}, got {actual_rows}")
    check(not failures, "; ".join(failures))


run_case(case)
