"""A lookup key of an `unknown` property is accepted and misses its events, if the key column is not purely numeric.

Steps, without a fault: put a table with the keys `19.50` and `other` while `code` is `unknown`. Send the events `11` and then
`19.50`. The same with the keys `03` and `11`, and with `True` and `other`. With --control, the type of `code` is declared first.

Got: the table gets 200, and the event whose text equals the key has the label null.
Expected: the label, as with a declared type, or the refusal that docs/tables.md promises for a key such as `19.50` or `True`.

Cause: `format_table_key` (crates/formats/src/table_key.rs) compares the text only with the spelling in the type of the whole
column. One other key or a leading zero makes that `string`, but the property can still become a number or a boolean.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADERS = {"Content-Type": "text/csv"}
CASES = [("decimal", "19.50", "other", "11"), ("integer", "03", "11", "11"), ("boolean", "True", "other", "false")]


def case():
    missed_keys = []
    with Cluster(1) as cluster:
        for property_type, key, other_key, first_value in CASES:
            path, properties = f"/v1/datasets/{property_type}", {"code": property_type if IS_CONTROL else "unknown"}
            assert cluster.request("PUT", path, {"properties": properties})[0] == 200
            table = f"code,label\n{key},expected\n{other_key},other\n"
            status, _ = cluster.request("PUT", f"{path}/tables/codes?key=code", table, HEADERS)
            if status == 400 and not IS_CONTROL:
                continue
            assert status == 200
            for value in (first_value, key):
                body = f"user_id,timestamp,event_type,code\nana,2026-11-01,click,{value}\n"
                status, reply = cluster.request("POST", f"{path}/events", body, HEADERS)
                assert status == 200, reply
            query = {"type": "count", "breakdown": ["codes.label"], "min_snapshot": reply["sequence"]}
            if ["expected"] not in [row["group"] for row in cluster.query(property_type, query)[1]["rows"]]:
                missed_keys.append(key)
    check(not missed_keys, f"the keys {missed_keys} do not match events with the same text")


run_case(case)
