"""`clicks %` fills the property `clicks`, if only the first row of its NDJSON body spells `userId`.

Steps: declare `clicks`. Send one body with a row that has `userId`, and a row that has `user_id` and `clicks %`.
Got: the percentage is stored as `clicks`.
Expected: "unknown column", as for the second row alone.
Cause: `ColumnNames::new` (crates/formats/src/names.rs) reads the keys of the first row as the header of all.
Control: the rows have the other order.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

ROWS = [
    {"userId": "ana", "timestamp": "2026-11-01", "event_type": "report"},
    {"user_id": "ben", "timestamp": "2026-11-01", "event_type": "report", "clicks %": 35},
]


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"clicks": "integer"}})[0] == 200
        body = "\n".join(map(json.dumps, ROWS[::-1] if IS_CONTROL else ROWS))
        status, reply = cluster.request(
            "POST", "/v1/datasets/ads/events", body, {"Content-Type": "application/x-ndjson"}
        )
        check(status == 400, f"the undeclared column `clicks %` got {status} {reply}")


run_case(case)
