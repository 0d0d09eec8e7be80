"""Writes the values of one CSV column, and reads them back."""

import json


def format_events(column_name, fields, user_prefix="u"):
    """Return CSV with one event for each of `fields`, which are written verbatim in the column `column_name`."""
    rows = (f"{user_prefix}{index},2026-03-01T10:00:00Z,click,{field}\n" for index, field in enumerate(fields))
    return f"user_id,timestamp,event_type,{column_name}\n" + "".join(rows)


def count_by_property(cluster, dataset_name, property_name):
    """Return the event count of each value of `property_name`."""
    query = json.dumps({"type": "count", "breakdown": [property_name]})
    response = json.loads(cluster.run_checked_command("query", dataset_name, query, "--format", "json").stdout)
    return {row["group"][0]: row["events"] for row in response["rows"]}


def has_diagnostic(result):
    """Return whether the command printed an error or a warning."""
    assert result.returncode in (0, 1), f"exit status {result.returncode}: {result.stderr}"
    is_reported = "error:" in result.stderr or "warning:" in result.stderr
    return is_reported
