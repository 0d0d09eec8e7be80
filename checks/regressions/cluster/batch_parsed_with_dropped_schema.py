"""A batch that is uploaded while its dataset is re-created is parsed with the types of the dropped one.

Steps, without a fault: `zip` has the type integer by mistake. While a live batch with the zip code `02134` is being
uploaded, drop the dataset and create it with an untyped `zip`. With --control the upload starts after that.
The same with `1` in a `boolean`, which the dropped type reads without an error.

Got: the batch gets 200. The new dataset stores 2134, and its `zip` has the type integer for good.
Expected: 200 and the text `02134`, as for any other batch of the new dataset.

Cause: `commit_events` (crates/server/src/http/events.rs) reads the schema before the body, and `ingest_with_offsets`
(crates/cluster/src/node.rs) looks the dataset up by name again without comparing ids. A node whose catalog state is
behind has the same window.
"""

import http.client
import json
import time

from harness import IS_CONTROL, Cluster, check, run_case

PATH = "/v1/datasets/ads"


def recreate_dataset(cluster):
    assert cluster.request("DELETE", PATH)[0] == 200
    assert cluster.request("PUT", PATH, {"properties": {"zip": "unknown"}})[0] == 200


def check_batch(dropped_type, text, expected):
    body = f"user_id,timestamp,event_type,zip\n1,2026-11-01T10:00:00Z,click,{text}\n".encode()
    with Cluster() as cluster:
        assert cluster.request("PUT", PATH, {"properties": {"zip": dropped_type}})[0] == 200
        if IS_CONTROL:
            recreate_dataset(cluster)
        connection = http.client.HTTPConnection(cluster.urls[0].removeprefix("http://"), timeout=30)
        connection.putrequest("POST", f"{PATH}/events")
        connection.putheader("Content-Type", "text/csv")
        connection.putheader("Content-Length", len(body))
        connection.endheaders(body[:10])
        time.sleep(0.5)
        if not IS_CONTROL:
            recreate_dataset(cluster)
        connection.send(body[10:])
        response = connection.getresponse()
        reply = json.load(response)
        check(response.status == 200, f"expected 200 for the batch, got {response.status} {reply}")
        query = {"type": "count", "breakdown": ["zip"], "min_snapshot": reply["sequence"]}
        groups = [row["group"] for row in cluster.query("ads", query)[1]["rows"]]
        check(
            json.dumps(groups) == json.dumps([[expected]]), f"the new dataset has {groups}, expected [[{expected!r}]]"
        )


def case():
    check_batch("integer", "02134", "02134")
    check_batch("boolean", "1", 1)


run_case(case)
