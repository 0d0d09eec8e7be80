"""An audience that is imported from the CSV result of a `users` query lacks the users whose id starts with + - @ or =.

Input: the users +15550100, -42, @ana and ben; `query '{"type": "users"}' --output users.csv`; `audience import users.csv`.
Got, without a warning: row_count 4, but only ben is a member. The result has '+15550100, '-42 and '@ana, with the
apostrophe that docs/reports.md describes, and the import stores the apostrophe as part of the id.
Expected: four members, or a diagnostic from either command.
Control: the result is NDJSON.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

USER_IDS = ["+15550100", "-42", "@ana", "ben"]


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
        rows = "".join(f"{user_id},2026-03-01T10:00:00Z,click\n" for user_id in USER_IDS)
        run_successfully(
            cluster, "load", "shop", cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        )
        path = cluster.directory / ("users.ndjson" if IS_CONTROL else "users.csv")
        query_result = run_successfully(cluster, "query", "shop", '{"type": "users"}', "--output", path)
        if has_diagnostic(query_result) or has_diagnostic(
            cluster.run_command("audience", "import", "shop", "active", path)
        ):
            return
        counts = count_by_property(cluster, "shop", "active.is_member")
    check(counts == {True: 4}, f"expected is_member counts {{True: 4}}, got {counts}")


run_case(case)
