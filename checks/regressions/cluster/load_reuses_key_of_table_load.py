"""A load of events under the idempotency key of a table's load is acknowledged with that table's commit, and not stored.

Steps: put a user table as a bulk load with `Idempotency-Key: 2026-11-30`. Then run
`load events.csv --idempotency-key 2026-11-30`. The control gives the table another key.

Got: exit status 0 and the sequence and counts of the table's commit. The dataset has no event.
Expected: 409, as in the reverse order ("was used for load N, which is not of table ..."), or the events in the dataset.

Cause: `BeginLoad` (crates/catalog/src/state/loads.rs) returns any load with the key without comparing `dataset_id`. The key of
a table's load is hashed with the id of the owning dataset (crates/cluster/src/tables.rs) and has no fingerprint.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

KEY = "2026-11-30"


def case():
    with Cluster() as cluster:

        def send(method, path, body=None, headers=None):
            status, reply = cluster.request(method, f"/v1/datasets/ads{path}", body, headers)
            assert status == 200, f"{method} {path}: {status} {reply}"
            return reply

        send("PUT", "", {})
        table = {"table": {"name": "accounts", "key": "user_id", "columns": {"plan": "string"}}}
        load_path = (
            f"/loads/{send('POST', '/loads', table, {'Idempotency-Key': 'table' if IS_CONTROL else KEY})['load_id']}"
        )
        send(
            "PUT",
            f"{load_path}/parts/0/attempts/1/slices/0",
            "user_id,plan\nuser1,free\n",
            {"Content-Type": "text/csv"},
        )
        send("PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
        send("POST", f"{load_path}/commit")
        rows = "".join(f"user{index},2026-11-30T10:00:00Z,click\n" for index in range(100))
        events_path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n" + rows)
        result = cluster.run_command("load", "ads", events_path, "--idempotency-key", KEY)
        if result.returncode != 0 and not IS_CONTROL:
            return
        report = json.loads(result.stdout)
        event_count = send("POST", "/query", {"type": "count", "min_snapshot": report["sequence"]})["stats"][
            "event_count"
        ]
        check(
            event_count == 100,
            f"the load exited with 0 and printed {report}, but the dataset has {event_count} of 100 events",
        )


run_case(case)
