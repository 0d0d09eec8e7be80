"""A later write drops the leading zero or plus sign of a code if the first load inferred `integer`.

Input: (a) load `zip` 94103, then load 02134, 2134 and +4915100.
(b) load an empty `zip`, so that its type is `unknown`, then send 94103 and 02134 to the standard input of `ingest`.
Got, without a warning: (a) 2134 twice and 4915100; (b) 94103 and 2134. In one load, the same values are kept as text.
A JSON or Parquet string "02134" and a directory `zip=02134` are converted in the same way.
Expected: the values as written, or a diagnostic. docs/loading.md lists a leading zero or `+` as `string` values, and no
change from `integer` to `string` is possible.
Control: the first load has the code 00501, so `zip` is a `string`.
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
        first_path = cluster.write_file("first.csv", format_events("zip", ["00501" if IS_CONTROL else "94103"]))
        run_successfully(cluster, "load", "bulk", first_path)
        later_path = cluster.write_file("later.csv", format_events("zip", ["02134", "2134", "+4915100"], "v"))
        if not has_diagnostic(cluster.run_command("load", "bulk", later_path)):
            counts = count_by_property(cluster, "bulk", "zip")
            if not {"02134", "2134", "+4915100"} <= set(counts):
                failures.append(f"later load: expected 02134, 2134 and +4915100, got {counts}")

        first_path = cluster.write_file("first.csv", format_events("zip", ["00501" if IS_CONTROL else ""]))
        run_successfully(cluster, "load", "stream", first_path)
        if not has_diagnostic(
            cluster.run_command("ingest", "stream", input=format_events("zip", ["94103", "02134"], "v"))
        ):
            counts = count_by_property(cluster, "stream", "zip")
            if "02134" not in counts:
                failures.append(f"standard input: expected 02134, got {counts}")
    check(not failures, "; ".join(failures))


run_case(case)
