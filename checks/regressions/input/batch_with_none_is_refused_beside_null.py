"""A live CSV batch gets 400 for a new event with the text `none`, although its property has always been a `string`.

Steps: declare `medium` a `string`. A user has two page views in one second, without an `event_id`: one has no medium, and the
other has `none`. They arrive in consecutive batches.
Got: the second batch, with the events of other users, gets 400 "is stored with medium null", on every retry. In one batch, or in
the other order, both count. dad39a8 accepts the batch.
Expected: 200. The lookup for null words is for a row "From before a property was a `string`" (docs/loading.md), and "accepts
distinct events" (CHANGELOG.md). No write to this dataset can have read `none` as null.
Cause: `RespellingLog::add_text` (crates/formats/src/respellings.rs:74) gives each null word the second reading null, whether or not
the property was ever `unknown`.
Control: the batches arrive in the other order.
"""

from harness import IS_CONTROL, Cluster, check, run_case

HEADER = "user_id,timestamp,event_type,medium\n"
BATCHES = ["ana,1793520000,page_view,\n", "ana,1793520000,page_view,none\nben,1793520001,purchase,cpc\n"]


def case():
    with Cluster(1) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"medium": "string"}})[0] == 200
        for rows in reversed(BATCHES) if IS_CONTROL else BATCHES:
            reply = cluster.request("POST", "/v1/datasets/ads/events", HEADER + rows, {"Content-Type": "text/csv"})
            check(reply[0] == 200, f"a batch of new events got {reply}")


run_case(case)
