"""A title line that equals the name of the key is taken for the header of a table.

Input: the title `Campaign`, a blank line, and a semicolon-delimited table with the header `campaign;advertiser` and 2 rows.
Got, without a warning: row_count 3 and no columns. Each whole line, such as `spring;acme`, is a key.
Expected: 2 rows with the column `advertiser` ("Titles and comments above it are skipped", docs/loading.md), or a diagnostic.
Control: the title is `Campaign list`.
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
        run_successfully(
            cluster, "load", "ads", cluster.write_file("events.csv", format_events("campaign", ["spring"]))
        )
        title = "Campaign list" if IS_CONTROL else "Campaign"
        path = cluster.write_file("campaigns.csv", f"{title}\n\ncampaign;advertiser\nspring;acme\nwinter;zenith\n")
        result = cluster.run_command("table", "put", "ads", "campaigns", path, "--key", "campaign")
        if has_diagnostic(result):
            return
        row_count = json.loads(result.stdout)["row_count"]
        check(row_count == 2, f"expected row_count 2, got {row_count}")
        counts = count_by_property(cluster, "ads", "campaigns.advertiser")
    check(counts == {"acme": 1}, f"expected {{'acme': 1}}, got {counts}")


run_case(case)
