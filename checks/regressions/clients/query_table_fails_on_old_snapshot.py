"""`userseq query` cannot print the answer of a snapshot whose table has since been dropped or replaced.

Steps: a query groups by `campaigns.advertiser`. The table is put again with that column renamed. The query is repeated
at once with the first answer's `snapshot`.
Got: exit status 1, 'unknown property "campaigns.advertiser"'. The cluster has answered, and `--format json` prints it.
Expected: the first answer. docs/tables.md: "a query reads the tables of its snapshot".
Cause: `render_query` (crates/userseq/src/commands/query.rs) parses the query again with the dataset's newest tables.
Control: the table is put again with the same column.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def run_checked_command(cluster, *arguments):
    result = cluster.run_command(*arguments)
    assert result.returncode == 0, f"{arguments}: {result.stderr}"
    return result.stdout


def put_table(cluster, column):
    path = cluster.write_file("campaigns.csv", f"campaign,{column}\nspring,acme\n")
    run_checked_command(cluster, "table", "put", "ads", "campaigns", path, "--key", "campaign")


def case():
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\nana,2026-11-01,click,spring\n")
        run_checked_command(cluster, "load", "ads", path)
        put_table(cluster, "advertiser")
        query = {"type": "count", "breakdown": ["campaigns.advertiser"]}
        answer = json.loads(run_checked_command(cluster, "query", "ads", json.dumps(query), "--format", "json"))
        put_table(cluster, "advertiser" if IS_CONTROL else "client")
        query_json = json.dumps({**query, "snapshot": answer["snapshot"]})
        assert "acme" in run_checked_command(cluster, "query", "ads", query_json, "--format", "json")
        result = cluster.run_command("query", "ads", query_json)
        check(result.returncode == 0 and "acme" in result.stdout, f"exit status {result.returncode}: {result.stderr}")


run_case(case)
