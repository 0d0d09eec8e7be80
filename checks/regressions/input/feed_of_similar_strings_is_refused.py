"""Distinct live events of one second, whose strings would be equal in a CSV file, must all be stored.

Steps: send six events without ids that differ only in `keyword`, one per batch, over HTTP and with `ingest`.
Expected: six events. JSON strings are exact, so the reload check must not take one for another reading of an earlier one.
Control: each event has its own timestamp.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case

KEYWORDS = [None, "", "shoes", "shoes ", "true", "True"]


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"keyword": "string"}})[0] == 200
        for index, keyword in enumerate(KEYWORDS):
            event = {"timestamp": 1793527200 + index * IS_CONTROL, "event_type": "search", "keyword": keyword}
            result = cluster.run_command("ingest", "ads", input=json.dumps({"user_id": "ben", **event}))
            check(result.returncode == 0, f"the keyword {keyword!r} got {result.stderr}")
            body, headers = json.dumps({"user_id": "ana", **event}), {"Content-Type": "application/x-ndjson"}
            status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, headers)
            check(status == 200, f"the keyword {keyword!r} got {reply}")
        [row] = cluster.query("ads", {"type": "count", "min_snapshot": reply["sequence"]})[1]["rows"]
        check(row["events"] == 2 * len(KEYWORDS), f"the dataset has {row['events']} events")


run_case(case)
