"""An event counts twice if an open load has read its `NULL` as null, and a batch with the same row makes the property a `string`.

Steps: the property `region` has no type yet. Stage a row without an `event_id` whose `region` is `NULL`. Send the same CSV row
as a live batch, beside another row with `EU`. Commit the load.
Got: every request gets 200, and the event counts twice. Either order of the two writes alone stores it once.
Expected: "A load, and a write that commits while it is open: the commit of the load gets 409", except for readings of `user_id`.
"Null for `NA`" is one of the listed readings (docs/loading.md).
Cause: only the text `NULL` has a respelling (crates/formats/src/respellings.rs, `add_text`). The null has none, so its slice
carries nothing for `check_respellings`, and the lookup of the batch does not see staged rows.
Control: the batch is sent before the slice.
"""

from harness import IS_CONTROL, Cluster, check, run_case

DATASET_PATH = "/v1/datasets/ads"
HEADER = "user_id,timestamp,event_type,region\n"
ROW = "1,1793520000,buy,NULL\n"


def case():
    with Cluster(1) as cluster:
        cluster.run_command("load", "ads", cluster.write_file("first.csv", HEADER + "2,1793520000,view,\n"), check=True)

        def send_batch():
            body, headers = HEADER + ROW + "3,1793520000,view,EU\n", {"Content-Type": "text/csv"}
            status, reply = cluster.request("POST", f"{DATASET_PATH}/events", body, headers)
            assert status == 200, reply

        cluster.run_command("load-begin", "ads", "--idempotency-key", "night", check=True)
        if IS_CONTROL:
            send_batch()
        path = cluster.write_file("night.csv", HEADER + ROW)
        cluster.run_command("load-add", "ads", "--load", "night", "--part", 0, path, check=True)
        if not IS_CONTROL:
            send_batch()
        cluster.run_command("load-commit", "ads", "--load", "night", "--parts", 1)
        snapshot = cluster.request("GET", f"{DATASET_PATH}/tables")[1]["snapshot"]
        rows = cluster.query("ads", {"type": "count", "min_snapshot": snapshot})[1]["rows"]
        event_count = sum(row["events"] for row in rows)
        check(event_count == 3, f"expected 3 events, got {event_count}")


run_case(case)
