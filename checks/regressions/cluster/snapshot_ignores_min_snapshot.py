"""A query with `snapshot` ignores a greater `min_snapshot`.

Steps: commit an event and note the snapshot of a query. Commit another, and query with that `snapshot` and with the second
commit as `min_snapshot`. With --control, the query has only `min_snapshot`.

Got: 200, without the second event.
Expected: an answer with that commit, or 400 for the unsupported combination (docs/queries.md).

Cause: `pin_snapshot` (crates/cluster/src/query/mod.rs:197) discards `min_snapshot` if `snapshot` is set, and the parser
(crates/model/src/query/parse.rs:142) does not compare them.
"""

from harness import IS_CONTROL, Cluster, check, run_case


def commit_event(cluster, user_id):
    body = f"user_id,timestamp,event_type\n{user_id},1790000000,click\n"
    return cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})[1]["sequence"]


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        snapshot = cluster.query("ads", {"type": "count", "min_snapshot": commit_event(cluster, "ana")})[1]["snapshot"]
        query = {"type": "count", "min_snapshot": commit_event(cluster, "ben")}
        status, answer = cluster.query("ads", query if IS_CONTROL else {**query, "snapshot": snapshot})
        check(
            status == 400 or answer["snapshot"] >= query["min_snapshot"],
            f"min_snapshot {query['min_snapshot']} was answered at snapshot {answer.get('snapshot')}",
        )


run_case(case)
