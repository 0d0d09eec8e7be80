"""A batch with `?add_columns=true` adds an empty `cost` beside `Cost ($)`, which then merges other currencies.

Steps: declare `Cost ($)`, and load a file with it and `User ID`. Post a batch with that header and the new column `Note`. Then
load one file with `Cost (€)` and one with `Cost (£)`, with `--add-columns`.
Got: the batch adds the property `cost`, which no column fills and which cannot be dropped. Both later columns are stored in it.
Expected: the batch adds only `note`, and each currency gets its property (docs/loading.md, Columns).
Cause: `add_new_columns` (crates/server/src/http/events.rs) uses `infer_schema`, which drops punctuation whatever the dataset has.
Control: the headers have `user_id` and `note`.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = ("user_id" if IS_CONTROL else "User ID") + ",timestamp,event_type"


def case():
    with Cluster(1) as cluster:

        def send_file(command, content):
            result = cluster.run_command(command, "ads", cluster.write_file("day.csv", content), "--add-columns")
            assert result.returncode == 0, result.stderr

        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"Cost ($)": "integer"}})[0] == 200
        send_file("load", f"{HEADER},Cost ($)\nana,2026-11-01,buy,5\n")
        body = f"{HEADER},Cost ($),{'note' if IS_CONTROL else 'Note'}\nben,2026-11-02,buy,6,gift\n"
        reply = cluster.request("POST", "/v1/datasets/ads/events?add_columns=true", body, {"Content-Type": "text/csv"})
        assert reply[0] == 200, reply
        send_file("load", f"{HEADER},Cost (€)\ncho,2026-11-03,buy,7\n")
        send_file("load", f"{HEADER},Cost (£)\ndan,2026-11-04,buy,8\n")
        names = set(cluster.request("GET", "/v1/datasets/ads")[1]["properties"])
        expected = {"Cost ($)", "Cost (€)", "Cost (£)", "note"}
        check(names == expected, f"the properties are {sorted(names)}, expected {sorted(expected)}")


run_case(case)
