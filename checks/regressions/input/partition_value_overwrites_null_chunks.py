"""A directory's value replaces the nulls of a file's own column, but only in the chunks that have no other value.

Input: (a) `events/country=de/part-0.csv` with 300,000 rows (about 10 MB). It has the column `country`, which is `fr` in one
row and empty in the rest. Parquet does the same for each row group: fr, null | null, null gives fr, null, de, de.
(b) a dataset with one event, whose `env` is null, is exported to the directory `env=prod`, and the export is loaded again.
Got, without a warning: (a) de 173,125, null 126,874, fr 1; the split depends on the chunk boundaries.
(b) 2 events, with env null and prod.
Expected: (a) null 299,999 and fr 1; (b) 1 event with env null; or a diagnostic. docs/loading.md states that "a column
of that name in the file takes precedence".
Control: the directories have no NAME=VALUE form.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT = 300_000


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
        fields = ["fr"] + [""] * (ROW_COUNT - 1)
        cluster.write_file(
            f"events/{'de' if IS_CONTROL else 'country=de'}/part-0.csv", format_events("country", fields)
        )
        if not has_diagnostic(cluster.run_command("load", "chunks", cluster.directory / "events")):
            expected_counts = {None: ROW_COUNT - 1, "fr": 1}
            if (counts := count_by_property(cluster, "chunks", "country")) != expected_counts:
                failures.append(f"chunks: expected {expected_counts}, got {counts}")

        run_successfully(cluster, "dataset", "put", "exported", "env=string")
        run_successfully(cluster, "load", "exported", cluster.write_file("events.csv", format_events("env", [""])))
        output_directory = cluster.directory / ("prod" if IS_CONTROL else "env=prod")
        run_successfully(cluster, "export", "exported", output_directory)
        is_silent = not has_diagnostic(cluster.run_command("load", "exported", output_directory))
        if is_silent and (counts := count_by_property(cluster, "exported", "env")) != {None: 1}:
            failures.append(f"export: expected {{None: 1}}, got {counts}")
    check(not failures, "; ".join(failures))


run_case(case)
