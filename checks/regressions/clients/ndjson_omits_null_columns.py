"""NDJSON omits a column that is null in every row, from a table export and from a flat result.

Steps: the table `campaigns` has the column `owner`, which is still empty. It is exported as NDJSON and put again.
Before that, a count by `campaigns.owner` is written as NDJSON.
Got: the flat result has no key `campaigns.owner`. After the put the table lacks the column, and the same query gets
400.
Expected: "`put` reads an export back exactly", and the columns of a flat result "depend on the query, never on the
data".
Cause: `write_json_row` (crates/formats/src/write/text.rs) skips nulls, as it does for events.
Control: one row has an owner.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"
    return result.stdout


def case():
    query_json = json.dumps({"type": "count", "breakdown": ["campaigns.owner"]})
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01,click,spring\n")
        run_checked_command(cluster, "load", "ads", path)
        path = cluster.write_file("table.csv", f"campaign,budget,owner\nspring,10,{'eve' if IS_CONTROL else ''}\n")
        run_checked_command(cluster, "table", "put", "ads", "campaigns", path, "--key", "campaign")
        result_path, export_path = cluster.directory / "result.ndjson", cluster.directory / "table.ndjson"
        run_checked_command(cluster, "query", "ads", query_json, "--output", result_path)
        run_checked_command(cluster, "table", "export", "ads", "campaigns", export_path)
        run_checked_command(cluster, "table", "put", "ads", "campaigns", export_path, "--key", "campaign")
        record, result = json.loads(result_path.read_text()), cluster.run_command("query", "ads", query_json)
        check(
            "campaigns.owner" in record and result.returncode == 0,
            f"the flat result is {record}; after the put, the query gives {result.stderr!r}",
        )


run_case(case)
