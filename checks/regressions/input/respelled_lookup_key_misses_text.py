"""A lookup key that a put respells misses the events that keep the same cell as text.

Steps: events have `120.0` beside `1.10`, and the table only `120.0`. Or events have `01/03/2026` beside `TBD`, and the table only
`01/03/2026`, with `--date-order dmy`.
Got: the keys become `120` and `2026-03-01`, and the events have no label.
Expected: the label. "A key is read like a value of that property" (docs/tables.md).
Cause: a table stores one spelling of a key, and a query cannot derive the other one from it.
Control: the events have no other value.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case() -> None:
    missed_keys = []
    with Cluster(1) as cluster:
        for dataset, key, other_value in [("floats", "120.0", "1.10"), ("dates", "01/03/2026", "TBD")]:
            assert cluster.request("PUT", f"/v1/datasets/{dataset}", {"properties": {"code": "string"}})[0] == 200
            content = f"user_id,timestamp,event_type,code\nana,2026-11-01,buy,{key}\n"
            content += "" if IS_CONTROL else f"ben,2026-11-01,click,{other_value}\n"
            path = cluster.write_file("events.csv", content)
            cluster.run_command("load", dataset, path, "--date-order", "dmy").check_returncode()
            path = cluster.write_file("codes.csv", f"code,label\n{key},sale\n")
            options = ["--key", "code", "--date-order", "dmy"]
            cluster.run_command("table", "put", dataset, "codes", path, *options).check_returncode()
            query = {"type": "count", "events": {"event": "buy"}, "breakdown": ["codes.label"]}
            if cluster.query(dataset, query)[1]["rows"][0]["group"] != ["sale"]:
                missed_keys.append(key)
    check(not missed_keys, f"the keys {missed_keys} do not match events with the same text")


run_case(case)
