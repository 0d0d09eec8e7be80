"""A slice of an attempt that never finishes decides the type of a property, and so how the committed rows are read.

Steps: declare `price` as `unknown`. Attempt 1 of part 0 stages a slice of a wrong file, whose `price` is "free", and stops.
Attempt 2 stages the prices 5 and 7, and finishes the part. Commit, and sum `price`. `--control` omits attempt 1.

Got: the commit has only the two rows of attempt 2, but `price` is a `string` for good, so the sum gets 400.

Expected: an `integer` with the sum 12. docs/http-api.md: "The first attempt to finish a part counts". docs/checking.md:
unfinished attempts never appear. docs/loading.md: loads "widen a type as their values need".

Cause: `WidenLoad` (crates/catalog/src/state/load_types.rs) recorded types for the load, and not for the attempt.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:

        def send_request(method, path, body=None, headers=None):
            status, reply = cluster.request(method, f"/v1/datasets/ads{path}", body, headers)
            assert status == 200, reply
            return reply

        send_request("PUT", "", {"properties": {"price": "unknown"}})
        load_path = f"/loads/{send_request('POST', '/loads')['load_id']}"
        for attempt, prices in [(1, ["free"]), (2, [5, 7])][IS_CONTROL:]:
            body = "user_id,timestamp,event_type,price\n" + "".join(f"ann,1790000000,buy,{it}\n" for it in prices)
            send_request("PUT", f"{load_path}/parts/0/attempts/{attempt}/slices/0", body, {"Content-Type": "text/csv"})
        send_request("PUT", f"{load_path}/parts/0", {"attempt": 2, "slice_count": 1, "event_count": 2})
        sequence = send_request("POST", f"{load_path}/commit")["sequence"]
        status, reply = cluster.query("ads", {"type": "count", "sum": "price", "min_snapshot": sequence})
        check(status == 200 and reply["rows"][0]["sum"] == 12, f"{send_request('GET', '')['properties']}: {reply}")


run_case(case)
