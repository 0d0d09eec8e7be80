"""A lookup table that is put again after the upgrade no longer matches names that end in a space or start with `'+`.

Steps: load NDJSON events with the campaigns "Spring Sale ", "'+red, +shoes" and "Winter". Put a table with those keys, as
Python's `csv` module or pandas writes it. A CSV event has the first campaign too, and loses the space. Count by the table's column.
Got: the events of the first two campaigns have null, without a warning. dad39a8 matches all three.
Expected: all match. "An event has the values of the row whose key is spelled like its own value" (docs/tables.md), and the
upgrade notes name no key that stops matching.
Cause: `format_table_key` (crates/formats/src/table_key.rs:69-80) now reads the key as a label, which trims an unquoted field,
and `interpret_quotes` (text/table_csv.rs:90-94) removes the `'` although the header is not that of an export. Events from
JSON, Parquet, Kafka and Python keep both, and events from CSV keep the `'`.
Control: the table and all events are NDJSON.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

CAMPAIGNS = ["Spring Sale ", "'+red, +shoes", "Winter"]
TABLE_CSV = 'campaign,advertiser\nSpring Sale ,acme\n"\'+red, +shoes",acme\nWinter,acme\n'


def encode_rows(**fields):
    return "".join(json.dumps({**fields, "campaign": campaign}) + "\n" for campaign in CAMPAIGNS)


def case():
    with Cluster(1) as cluster:
        events = encode_rows(user_id="ana", timestamp="2026-11-01", event_type="click")
        cluster.run_command("load", "ads", cluster.write_file("events.ndjson", events), check=True)
        if not IS_CONTROL:
            events = "user_id,timestamp,event_type,campaign\nbo,2026-11-01,click,Spring Sale \n"
            cluster.run_command("load", "ads", cluster.write_file("events.csv", events), check=True)
        table = ("table.ndjson", encode_rows(advertiser="acme")) if IS_CONTROL else ("table.csv", TABLE_CSV)
        path = cluster.write_file(*table)
        cluster.run_command("table", "put", "ads", "campaigns", path, "--key", "campaign", check=True)
        rows = cluster.query("ads", {"type": "count", "breakdown": ["campaign", "campaigns.advertiser"]})[1]["rows"]
        assert IS_CONTROL or any(row["group"][0] == "Spring Sale" for row in rows), rows
        unmatched_keys = [row["group"][0] for row in rows if row["group"][1] is None]
        check(not unmatched_keys, f"the events of {unmatched_keys} have no advertiser")


run_case(case)
