"""A lookup table misses the events whose file spells a date exactly like its key.

Steps: the `string` property `due` has `13/03/2026` and `TBD` in a CSV file of events. A CSV calendar has the key `13/03/2026`.
Got: both commands succeed, and the event has no label. It keeps `13/03/2026`, and the key becomes `2026-03-13`. The reverse
happens if only the table has text.
Expected: the label, or a refusal. "A key is read like a value of that property" (docs/tables.md).
Cause: `format_table_key` (crates/formats/src/table_key.rs) calls `respell_label` with the evidence of the table's column.
Control: the events have no `TBD`.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        content = "user_id,timestamp,event_type,due\nana,2026-11-01,buy,13/03/2026\n"
        content += "" if IS_CONTROL else "ben,2026-11-01,click,TBD\n"
        result = cluster.run_command("load", "ads", cluster.write_file("events.csv", content))
        assert result.returncode == 0, result.stderr
        path = cluster.write_file("calendar.csv", "due,label\n13/03/2026,sale\n")
        result = cluster.run_command("table", "put", "ads", "calendar", path, "--key", "due")
        if result.returncode != 0 and "13/03/2026" in result.stderr:
            return
        assert result.returncode == 0, result.stderr
        query = {"type": "count", "events": {"event": "buy"}, "breakdown": ["due", "calendar.label"]}
        group = cluster.query("ads", query)[1]["rows"][0]["group"]
        check(group[1] == "sale", f"the event has the due date and label {group}, expected the label 'sale'")


run_case(case)
