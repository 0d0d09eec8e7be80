"""A lookup table silently keeps two rows that differ although their keys are one value, and events get one of them.

Steps: put the keys `13/03/2026` and `13/3/2026` for a `string` property, and `1` and `1.0` for an `unknown` one that becomes a decimal.
Each pair has two labels. Load an event with the second key, and break down by the label.
Got: the put and the query succeed, and the event has the label of the first key.
Expected: the label of its own key, or an error. "Two rows with one key and other values fail the command", and "if the later type
makes one value of two keys whose rows differ, queries of the table fail" (docs/tables.md).
Cause: `format_table_key` (crates/formats/src/table_key.rs) keeps the spelling of a date, and `find_aliases`
(crates/engine/src/derived/lookup_table.rs) ignores conflicts in a `string`. `index_aliases` skips every alias of an integer key.
Control: the table has only the second key.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    problems = []
    with Cluster(1) as cluster:
        for key_type, first_key, second_key in [("string", "13/03/2026", "13/3/2026"), ("unknown", "1", "1.0")]:
            assert cluster.request("PUT", f"/v1/datasets/{key_type}", {"properties": {"code": key_type}})[0] == 200
            rows = ("" if IS_CONTROL else f"{first_key},first\n") + f"{second_key},second\n"
            path = cluster.write_file("codes.csv", f"code,label\n{rows}")
            if cluster.run_command("table", "put", key_type, "codes", path, "--key", "code").returncode != 0:
                continue
            content = f"user_id,timestamp,event_type,code\nana,2026-11-01,buy,{second_key}\n"
            cluster.run_command("load", key_type, cluster.write_file("events.csv", content)).check_returncode()
            status, reply = cluster.query(key_type, {"type": "count", "breakdown": ["codes.label"]})
            if status == 200 and reply["rows"][0]["group"] != ["second"]:
                problems.append(f"the event with {second_key} has the label {reply['rows'][0]['group']}")
    check(not problems, "; ".join(problems))


run_case(case)
