"""A lookup table whose key property has no type yet misses the events that have exactly its keys.

Steps: the property `app_version` has the type `unknown`, as after a load in which it was always null. Put a table with
the keys `1.10` and `2.0`. Then send events with the JSON strings "1.10", "2.0" and "2.0.1", which make it a `string`.
With --control the events come first.

Got: every event has null in the table's column, without a warning.
Expected: "An event has the values of the row whose key is spelled like its own value" (docs/tables.md), or a refusal of the
table, whose keys are ambiguous.

Cause: for an `unknown` property, `format_table_key` (crates/formats/src/table_key.rs) infers a type from the table's own
keys, and stores `1.1` and `2`. The property does not take that type, so it can still become a `string`.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1, thread_count=1) as cluster:

        def send(method, path, body, content_type="application/json"):
            status, reply = cluster.request(method, "/v1/datasets/ads" + path, body, {"Content-Type": content_type})
            assert status == 200, reply
            return reply

        def put_table():
            path, body = "/tables/apps?key=app_version", "app_version,train\n1.10,old\n2.0,new\n"
            status, reply = cluster.request("PUT", "/v1/datasets/ads" + path, body, {"Content-Type": "text/csv"})
            if status == 200:
                return reply
            # A refusal must commit nothing, and name a remedy that works.
            assert status == 400 and "dataset put" in reply["error"]["message"] and not IS_CONTROL, reply
            assert send("GET", "/tables", None)["tables"] == []
            send("PUT", "", {"properties": {"app_version": "string"}})
            return send("PUT", path, body, "text/csv")

        def send_events():
            event = {"user_id": "ana", "timestamp": 1790000000, "event_type": "click"}
            lines = [json.dumps({**event, "app_version": version}) for version in ("1.10", "2.0", "2.0.1")]
            return send("POST", "/events", "\n".join(lines), "application/x-ndjson")

        send("PUT", "", {"properties": {"app_version": "unknown"}})
        sequences = [
            step()["sequence"] for step in ([send_events, put_table] if IS_CONTROL else [put_table, send_events])
        ]
        query = {"type": "count", "breakdown": ["app_version", "apps.train"], "min_snapshot": sequences[-1]}
        actual = dict(row["group"] for row in send("POST", "/query", query)["rows"])
        expected = {"1.10": "old", "2.0": "new", "2.0.1": None}
        check(actual == expected, f"got {actual}, expected {expected}")


run_case(case)
