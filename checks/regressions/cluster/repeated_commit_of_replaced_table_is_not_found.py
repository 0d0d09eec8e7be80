"""The repeated commit of a table's load gets 404 once the table was replaced and its old content has expired.

Steps, with a short snapshot retention: commit a keyed bulk load of a table. Put the table again, and wait until the earlier
snapshots have expired (75 s by default). Repeat the commit, as a client does after a lost reply. With --control, the second
put is of another table.

Got: 404, "it may have been aborted". A client that therefore loads the table again overwrites the newer content.
Expected: the first `sequence` for a day (docs/guarantees.md); the commit is safe to repeat (docs/http-api.md, Errors).

Cause: `authorize_load` (crates/server/src/http/loads.rs:384) finds a load only through its storage dataset, which
`drop_unused_tables` has removed. The catalog still has the committed load.
"""

from harness import IS_CONTROL, Cluster, check, run_case, wait_until

PATH = "/v1/datasets/ads"
CSV_HEADERS = {"Content-Type": "text/csv"}


def case():
    with Cluster(1, ["--snapshot-retention", "1s", "--flush-interval", "1s"]) as cluster:

        def send_request(method, path, body=None, headers=None):
            status, reply = cluster.request(method, PATH + path, body, headers)
            assert status == 200, reply
            return reply

        def is_expired_after_commit():
            send_request("POST", "/events", "user_id,timestamp,event_type\nana,1790000000,click\n", CSV_HEADERS)
            return cluster.query("ads", {"type": "count", "snapshot": snapshot})[0] == 410

        send_request("PUT", "", {})
        table = {"name": "crm", "key": "user_id", "columns": {"tier": "string"}}
        load_id = send_request("POST", "/loads", {"table": table}, {"Idempotency-Key": "monday"})["load_id"]
        send_request("PUT", f"/loads/{load_id}/parts/0/attempts/1/slices/0", "user_id,tier\nana,old\n", CSV_HEADERS)
        send_request("PUT", f"/loads/{load_id}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
        first_reply = send_request("POST", f"/loads/{load_id}/commit")
        table_name = "other" if IS_CONTROL else "crm"
        put = send_request("PUT", f"/tables/{table_name}?key=user_id", "user_id,tier\nana,new\n", CSV_HEADERS)
        snapshot = send_request("POST", "/query", {"type": "count", "min_snapshot": put["sequence"]})["snapshot"]
        wait_until(is_expired_after_commit, 60, "the snapshot to expire")
        reply = cluster.request("POST", f"{PATH}/loads/{load_id}/commit")
        check(reply == (200, first_reply), f"the repeated commit got {reply}; expected {first_reply}")


run_case(case)
