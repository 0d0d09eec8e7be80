"""A CSV key with a space beside it no longer matches the other spelling that the table's marker column promises.

Steps: events have the `string` values `120.0` and `02/03/2026`. Put a table with the keys `120 ` and `130.0`, and
one with `2026-03-02 ` and `01/03/2026` under `--date-order dmy`.
Result: both events get null, although the tables have `_key_was_float` and `_key_is_dmy`.
Expected: they match the padded keys (docs/tables.md: Keys with two spellings), as before commit e35e5810.
Cause: an undone fix kept the space, and `LookupTable::find_respelled_row` looks up the converted value only
among the exact keys, not among the trimmed aliases.
Control: the keys have no padding.
"""

from harness import IS_CONTROL, Cluster, check, run_case

EVENT = '{"user_id":"a","timestamp":"2026-01-01T00:00:00Z","event_type":"click","code":"120.0","day":"02/03/2026"}\n'
TABLES = {"code": "code,label\n120 ,match\n130.0,other\n", "day": "day,label\n2026-03-02 ,match\n01/03/2026,other\n"}


def run_test():
    with Cluster(1) as cluster:
        cluster.request("PUT", "/v1/datasets/ads", {"properties": {"code": "string", "day": "string"}})
        cluster.run_command("load", "ads", cluster.write_file("events.ndjson", EVENT), check=True)
        for key, content in TABLES.items():
            path = cluster.write_file(f"{key}.csv", content.replace(" ", "") if IS_CONTROL else content)
            cluster.run_command("table", "put", "ads", f"{key}s", path, "--key", key, "--date-order", "dmy", check=True)
        _, answer = cluster.query("ads", {"type": "count", "breakdown": ["codes.label", "days.label"]})
        labels = answer["rows"][0]["group"]
        check(labels == ["match", "match"], f"the labels of 120.0 and 02/03/2026 are {labels}")


run_case(run_test)
