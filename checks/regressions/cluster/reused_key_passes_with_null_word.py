"""A batch that reuses an Idempotency-Key for other events gets 200 and is not stored, if it differs only by the string `NULL`.

Steps, without a fault: declare `name` as a string. Send an event without a name, then one with the name `NULL` under the same key.
With --control, the second name is `Nell`.

Got: 200 with the first sequence.
Expected: 409, since `name` was always a string, in which `NULL` is a value.

Cause: `find_first_reply` (crates/server/src/http/events/repeats.rs) parses a refused batch as if the property had been
`unknown`, without checking that it was at the first commit.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        path, headers = "/v1/datasets/ads", {"Content-Type": "text/csv", "Idempotency-Key": "monday"}
        assert cluster.request("PUT", path, {"properties": {"name": "string"}})[0] == 200
        header = "user_id,timestamp,event_type,event_id,name\n"
        assert cluster.request("POST", f"{path}/events", f"{header}ana,2026-11-01,click,1,\n", headers)[0] == 200
        body = f"{header}ana,2026-11-01,click,1,{'Nell' if IS_CONTROL else 'NULL'}\n"
        status, reply = cluster.request("POST", f"{path}/events", body, headers)
        check(status == 409, f"expected 409 for other events, got {status} {reply}")


run_case(case)
