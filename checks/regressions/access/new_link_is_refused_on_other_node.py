"""On a healthy cluster, a link that one node has just returned gets 401 on another node.

Steps: on five nodes, create a report's link through one node and fetch it at once from another, up to 300 times.
With --control, the link is fetched from the node that created it.

Got: several fetches get 401 "the link is wrong, revoked or expired", which clients do not retry.
Expected: 200, or a retryable 503. Queries and report runs confirm such an error against a fresh catalog state.

Cause: `follow_link` (crates/server/src/http/reports.rs) reads only the local catalog state.
"""

from harness import IS_CONTROL, Cluster, check, run_case

REPORT_PATH = "/v1/datasets/ads/reports/weekly"
NODE_COUNT = 5
ATTEMPT_COUNT = 300


def case():
    with Cluster(NODE_COUNT, thread_count=1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        assert cluster.request("PUT", REPORT_PATH, {"query": {"type": "count"}})[0] == 200
        refusal_count = 0
        for attempt in range(ATTEMPT_COUNT):
            status, link = cluster.request("POST", f"{REPORT_PATH}/link", index=attempt % NODE_COUNT)
            assert status == 200, link
            index = (attempt + (0 if IS_CONTROL else 1)) % NODE_COUNT
            refusal_count += cluster.request("GET", link["path"], index=index)[0] == 401
        check(refusal_count == 0, f"{refusal_count} of {ATTEMPT_COUNT} new links got 401")


run_case(case)
