"""Loading one file twice duplicates its events if the second path is relative to its partition directory.

Input: `events/country=de/part-0.csv` with one event of revenue 5 and no event_id. It is loaded as `events`, and then as
`part-0.csv` with `events/country=de` as the working directory.
Got, without a warning: 2 events, with country de and null. With an event_id, the second load replaces de by null.
Expected: 1 event with country de ("loading a file twice adds nothing", docs/loading.md), or a diagnostic.
Control: the second load names the file by its absolute path.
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
    with Cluster() as cluster:
        path = cluster.write_file("events/country=de/part-0.csv", format_events("revenue", ["5"]))
        run_successfully(cluster, "load", "shop", "events", cwd=cluster.directory)
        if has_diagnostic(cluster.run_command("load", "shop", path if IS_CONTROL else path.name, cwd=path.parent)):
            return
        counts = count_by_property(cluster, "shop", "country")
    check(counts == {"de": 1}, f"expected {{'de': 1}}, got {counts}")


run_case(case)
