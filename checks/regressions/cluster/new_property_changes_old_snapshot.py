"""A property that takes the name of a dropped table's column changes the answer at a snapshot that has the table.

Steps:
1. Put the user table `geo` with the column `city`, and count by `geo.city`. The answer names snapshot S.
2. Drop the table, and send a live batch with `?add_columns=true` and the field {"geo": {"city": ...}}.
3. Repeat the query with `"snapshot": S`.
With --control, the batch has the field {"place": {"city": ...}}.

Got: 200 with snapshot S, and every event in the group null.
Expected: the rows of step 1, since "a query reads the tables of its snapshot"; or an error for the batch or the query.

Cause: `check_table_prefixes` (crates/catalog/src/state/tables.rs:90) ignores dropped tables that readable snapshots still
have, and `find_field` (crates/model/src/query/derived.rs:93) prefers the current schema to the snapshot's tables.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(3) as cluster:
        events_path = cluster.write_file(
            "events.csv", "user_id,timestamp,event_type\nana,1790000000,click\nben,1790000000,click\n"
        )
        table_path = cluster.write_file("geo.csv", "user_id,city\nana,Berlin\nben,Paris\n")
        for arguments in [("load", "ads", events_path), ("table", "put", "ads", "geo", table_path, "--key", "user_id")]:
            assert cluster.run_command(*arguments).returncode == 0
        query = {"type": "count", "breakdown": ["geo.city"]}
        status, first_answer = cluster.query("ads", query)
        assert status == 200 and len(first_answer["rows"]) == 2, first_answer
        assert cluster.request("DELETE", "/v1/datasets/ads/tables/geo")[0] == 200
        event = {
            "user_id": "cho",
            "timestamp": 1790000000,
            "event_type": "click",
            "place" if IS_CONTROL else "geo": {"city": "Rome"},
        }
        status, response = cluster.request(
            "POST", "/v1/datasets/ads/events?add_columns=true", event, {"Content-Type": "application/x-ndjson"}
        )
        assert status == 200 or not IS_CONTROL, response
        status, answer = cluster.query("ads", {**query, "snapshot": first_answer["snapshot"]})
        assert status == 200 or not IS_CONTROL, answer
        if status == 200:
            check(
                answer["rows"] == first_answer["rows"],
                f"snapshot {answer['snapshot']} first gave {first_answer['rows']}, and now gives {answer['rows']}",
            )


run_case(case)
