"""A flat result has no watermark and no lag, so a stalled cluster serves it as if it were current.

Promise: "Every answer reads one snapshot and reports its data watermark", and if visibility slips, "the watermark shows
the lag" (brief.md).

Steps: on three nodes, load an event, save a report and create its link. Kill two nodes, and wait until the JSON answer
of the third shows a lag of 5 s. Fetch the query with `?format=csv`, and the link. With --control the query is fetched
as JSON.

Got: status 200, and neither a header nor a column with the watermark or the lag. `snapshot` is only a sequence. A
spreadsheet or BI tool cannot tell a stall from a day without events, unless it makes a second request for JSON.
Expected: the watermark or the lag in a header or a column.

Cause: `FlatLayout::new` (crates/model/src/flat_result.rs) adds only `snapshot`, and `stream_file`
(crates/server/src/http/download.rs) sets only `Userseq-Snapshot`.
"""

import json
import urllib.request

from harness import HTTP_OPENER, IS_CONTROL, Cluster, check, run_case, wait_until

QUERY = {"type": "count"}


def fetch_response_text(url, body=None):
    """Return the headers and the body of a successful response, in lower case."""
    with HTTP_OPENER.open(urllib.request.Request(url, body), timeout=30) as response:
        return f"{response.headers}{response.read().decode()}".lower()


def case():
    with Cluster() as cluster:
        path = cluster.write_file("events.csv", "user_id,timestamp,event_type\n1,2026-11-01T10:00:00Z,click\n")
        assert cluster.run_command("load", "ads", path).returncode == 0
        assert cluster.request("PUT", "/v1/datasets/ads/reports/total", {"query": QUERY})[0] == 200
        link_path = cluster.request("POST", "/v1/datasets/ads/reports/total/link")[1]["path"]
        cluster.kill_nodes(1, 2)
        wait_until(lambda: cluster.query("ads", QUERY)[1].get("lag_seconds", 0) > 5, 60, "a lag of 5 s")
        query_url = f"{cluster.urls[0]}/v1/datasets/ads/query{'' if IS_CONTROL else '?format=csv'}"
        responses = {"query": fetch_response_text(query_url, json.dumps(QUERY).encode())}
        if not IS_CONTROL:
            responses["link"] = fetch_response_text(cluster.urls[0] + link_path)
        names = [name for name, text in responses.items() if "watermark" not in text and "lag" not in text]
        check(not names, f"with a lag above 5 s, the responses {names} have no watermark or lag: {responses}")


run_case(case)
