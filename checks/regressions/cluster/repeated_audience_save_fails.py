"""A repeated save of an audience, with the key of a save that committed, fails instead of returning the first reply.

Steps: save an audience from a query that names its `snapshot`, with an Idempotency-Key. Wait
until that snapshot has expired (75 s by default, 1 s here). Repeat the request. With --control it is repeated at once.

Got: 410 `snapshot_expired`, so a client whose first reply was lost concludes that the audience was not saved.
Expected: 200 with the first `sequence`. docs/http-api.md: "For an hour, a request with the same key, URL and body then
changes nothing and gets the first status".

Cause: `save_audience` (crates/cluster/src/tables.rs) runs the query and stages its users before `ApplyOnce` looks the key
up at the commit. Any error of the second run is returned, also a 400 for a table that was dropped since.
"""

from harness import IS_CONTROL, Cluster, check, run_case, wait_until


def case():
    with Cluster(1, node_options=["--snapshot-retention", "1s"], thread_count=1) as cluster:

        def send(method, path, body, headers=None):
            return cluster.request(method, "/v1/datasets/ads" + path, body, headers)

        body, headers = "user_id,timestamp,event_type\nana,1790000000,click\n", {"Content-Type": "text/csv"}
        assert send("PUT", "", {})[0] == 200
        sequence = send("POST", "/events", body, headers)[1]["sequence"]
        query = {
            "type": "users",
            "snapshot": cluster.query("ads", {"type": "count", "min_snapshot": sequence})[1]["snapshot"],
        }
        first_response = send("PUT", "/audiences/clickers", query, {"Idempotency-Key": "save"})
        assert first_response[0] == 200, first_response
        if not IS_CONTROL:
            wait_until(lambda: cluster.query("ads", query)[0] == 410, 60, "the expiry of the snapshot")
        response = send("PUT", "/audiences/clickers", query, {"Idempotency-Key": "save"})
        check(response == first_response, f"got {first_response}, and then {response}")


run_case(case)
