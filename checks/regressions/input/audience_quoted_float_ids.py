"""The ids of a fully quoted CSV file are read differently by `load` and by `audience import`.

Input: one file as pandas writes it with QUOTE_ALL from a float column, with the user ids "101.0" and "102.0".
It is loaded as events and imported as an audience. The keys of `table put` behave in the same way.
Got, without a warning: the events have the users 101 and 102, the audience has 101.0 and 102.0, and no user is a member.
Expected: both users are members, or a diagnostic. docs/tables.md states that files are read like events.
Control: the file has no quotes.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

CSV_TEXT = (
    '"user_id","timestamp","event_type"\n'
    '"101.0","2026-03-01T10:00:00Z","click"\n'
    '"102.0","2026-03-01T11:00:00Z","click"\n'
)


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


def case():
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", CSV_TEXT.replace('"', "") if IS_CONTROL else CSV_TEXT)
        run_successfully(cluster, "load", "shop", path)
        if has_diagnostic(cluster.run_command("audience", "import", "shop", "clickers", path)):
            return
        counts = count_by_property(cluster, "shop", "clickers.is_member")
    check(counts == {True: 2}, f"expected is_member counts {{True: 2}}, got {counts}")


run_case(case)
