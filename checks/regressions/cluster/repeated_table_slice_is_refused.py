"""An unchanged slice of a table gets 409 for good once the property of the table's key has got a type.

Steps: the property `is_paid` is `unknown`. Stage a slice of a table with that key and the row `yes`. A live batch with `true` types
the property. Send the slice again, as after a lost reply. With --control, the batch is left out.

Got: 409 "was sent with other rows".
Expected: 200. docs/http-api.md: "A slice can be sent again unchanged, even after a change of the schema".

Cause: `SliceRecord` (crates/catalog/src/state/load_inputs.rs) has only the types of the table's columns. `parse_with_schema`
(crates/server/src/http/events.rs) spells the keys by the current type of the owner's property, also for the repeat.
"""

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"
HEADERS = {"Content-Type": "text/csv"}


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"is_paid": "unknown"}})[0] == 200
        table = {"name": "labels", "key": "is_paid", "columns": {"label": "string"}}
        load_id = cluster.request("POST", f"{PATH}/loads", {"table": table})[1]["load_id"]
        request = ("PUT", f"{PATH}/loads/{load_id}/parts/0/attempts/1/slices/0", "is_paid,label\nyes,paid\n", HEADERS)
        assert cluster.request(*request)[0] == 200
        if not IS_CONTROL:
            body = "user_id,timestamp,event_type,is_paid\nana,1790000000,click,true\n"
            assert cluster.request("POST", f"{PATH}/events", body, HEADERS)[0] == 200
        status, reply = cluster.request(*request)
        check(status == 200, f"the unchanged slice got {status} {reply}")


run_case(case)
