"""A live event with an empty string and no id counts twice if a CSV file has already loaded it.

Steps: load a CSV row whose `keyword` is empty. Send the same event as JSON, with the keyword "".
Got: two events, with null and "".
Expected: one event, or a refusal.
Cause: the stored row equals one that the feed itself sent with null, beside which the event with "" is distinct and valid.
Control: the live keyword is null.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"keyword": "string"}})[0] == 200
        path = cluster.write_file("nightly.csv", "user_id,timestamp,event_type,keyword\nana,1793527200,click,\n")
        cluster.run_command("load", "ads", path).check_returncode()
        keyword = None if IS_CONTROL else ""
        event = {"user_id": "ana", "timestamp": 1793527200, "event_type": "click", "keyword": keyword}
        headers = {"Content-Type": "application/x-ndjson"}
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", json.dumps(event), headers)
        assert status in (200, 400), reply
        [row] = cluster.query("ads", {"type": "count", "min_snapshot": reply.get("sequence", 0)})[1]["rows"]
        check(row["events"] == 1, f"one click counts as {row['events']}")


run_case(case)
