"""The cluster and `userseq reference --table` answer differently for the same files, if a CSV key is padded or escaped.

Steps: load CSV events with the campaigns `fall ` and `"'+red"`, and put a table with the same cells as keys. Run one
breakdown on the cluster and with `reference`.
Result: the cluster matches both keys, and the reference does not.
Expected: equal rows (docs/guarantees.md: What a client can rely on).
Cause: `read_table` in `commands/reference.rs` reads the keys as user ids, without `table_key_type`, and so adds no
marker column.
Control: the cells have no space and no apostrophe.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

QUERY = {"type": "count", "breakdown": ["campaign", "campaigns.advertiser"]}


def run_test():
    cells = ["fall", '"+red"'] if IS_CONTROL else ["fall ", '"\'+red"']
    with Cluster(1) as cluster:
        rows = "".join(f"a,2026-01-01T00:00:00Z,click,{cell}\n" for cell in cells)
        events = cluster.write_file("events.csv", "user_id,timestamp,event_type,campaign\n" + rows)
        table = cluster.write_file("table.csv", "campaign,advertiser\n" + "".join(f"{cell},acme\n" for cell in cells))
        cluster.run_command("load", "ads", events, check=True)
        cluster.run_command("table", "put", "ads", "campaigns", table, "--key", "campaign", check=True)
        arguments = [
            "reference",
            "--format",
            "json",
            json.dumps(QUERY),
            events,
            "--table",
            f"campaigns=campaign={table}",
        ]
        answers = [cluster.query("ads", QUERY)[1], json.loads(cluster.run_command(*arguments, check=True).stdout)]
        actual, expected = ([row["group"] for row in answer["rows"]] for answer in answers)
        check(actual == expected, f"the cluster has {actual}, and the reference {expected}")


run_case(run_test)
