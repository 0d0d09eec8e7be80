"""A reload doubles the rows with `NULL` if the live feed added their column while their first load was open.

Steps: a load over HTTP stages a CSV with the new column `coupon`, which is only `NULL` and so is read as null. A live batch with
`?add_columns=true` adds `coupon` as a `string`. The load commits. The same file is loaded again.
Got: the second load succeeds, and the dataset has 3 events.
Expected: 2 events; the second load is refused or adds nothing (docs/loading.md, Rows that were read in another way).
Cause: an undone fix (journal/bugs/bug-batch-with-none-is-refused-beside-null.md) took the batch's inferred type for a declaration, and
ignored the open load that has the property as `unknown`.
Control: the live batch follows the commit.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,coupon\n"
LOADED_ROWS = HEADER + "ana,2026-11-01T10:00:00Z,buy,NULL\n"
LIVE_ROWS = HEADER + "bob,2026-11-02T10:00:00Z,buy,FALL\n"


def case():
    with Cluster(1) as cluster:

        def send_request(method, path, body=None):
            headers = {"Content-Type": "text/csv"} if isinstance(body, str) else {}
            status, reply = cluster.request(method, "/v1/datasets/ads" + path, body, headers)
            assert status == 200, (path, reply)
            return reply

        send_request("PUT", "", {"properties": {}})
        load = send_request("POST", "/loads", {"dataset": {"properties": {"coupon": "unknown"}}})
        load_path = f"/loads/{load['load_id']}"
        send_request("PUT", f"{load_path}/parts/0/attempts/1/slices/0", LOADED_ROWS)
        send_request("PUT", f"{load_path}/parts/0", {"attempt": 1, "slice_count": 1, "event_count": 1})
        requests = [("/events?add_columns=true", LIVE_ROWS), (f"{load_path}/commit", None)]
        for path, body in reversed(requests) if IS_CONTROL else requests:
            send_request("POST", path, body)
        result = cluster.run_command("load", "ads", cluster.write_file("day1.csv", LOADED_ROWS))
        assert result.returncode == 0 or "would duplicate" in result.stderr, result.stderr
        query = {"type": "count", "min_snapshot": send_request("GET", "/tables")["snapshot"]}
        event_count = sum(row["events"] for row in send_request("POST", "/query", query)["rows"])
        check(event_count == 2, f"the dataset has {event_count} events, expected 2")


run_case(case)
