"""A live batch that is refused after its rows were validated leaves its new column in the dataset.

Steps: send a batch with `?add_columns=true`, the new column `price`, and offsets that do not continue the stored ones, so that it
gets 409. With --control, the batch has no new column.

Got: the dataset has `price`.
Expected: no properties, since nothing was committed.

Cause: the column was added by a command of its own, which preceded the commit.
"""

import json

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster:
        path = "/v1/datasets/ads"
        assert cluster.request("PUT", path, {})[0] == 200
        event = {
            "user_id": "ana",
            "timestamp": 1790000000,
            "event_type": "click",
            **({} if IS_CONTROL else {"price": 1}),
        }
        offsets = {"source": "feed", "partitions": [{"partition": 0, "from": 5, "to": 6}]}
        headers = {"Content-Type": "application/x-ndjson", "Userseq-Offsets": json.dumps(offsets)}
        assert cluster.request("POST", f"{path}/events?add_columns=true", event, headers)[0] == 409
        properties = cluster.request("GET", path)[1]["properties"]
        check(not properties, f"after the refused batch, the dataset has the properties {properties}")


run_case(case)
