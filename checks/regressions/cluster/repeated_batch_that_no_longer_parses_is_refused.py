"""The repeat of a committed batch is refused for good if its body is invalid, or is read otherwise, by now.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) commits two keyed batches: `007` in an `integer`, and a column `eventId` in a dataset that
has such a property. Upgrade and repeat them. Then commit a keyed batch with the `eventId` `abc` to another dataset, declare `eventId`
an `integer` there, and repeat it. With --control, the first release stays and nothing is declared.

Got: 400 or 409 for all three, although they are committed. A client that corrects its row and takes a new key may store it twice.
Expected: the first sequence (docs/http-api.md: Live batches).

Cause: `find_first_reply` (crates/server/src/http/events/repeats.rs) looks up the hash of the bytes only if the body parses under the
current schema, and `find_legacy_reply` varies only the null words among the rules that this release has changed.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

COLUMNS = {"codes": ("code", "007"), "ids": ("eventId", "abc"), "later": ("eventId", "abc")}


def put_properties(cluster, dataset_name, properties):
    assert cluster.request("PUT", f"/v1/datasets/{dataset_name}", {"properties": properties})[0] == 200


def send_batch(cluster, dataset_name):
    name, value = COLUMNS[dataset_name]
    body = f"user_id,timestamp,event_type,{name}\nana,1790000000,click,{value}\n"
    headers = {"Content-Type": "text/csv", "Idempotency-Key": f"the-first-batch-of-{dataset_name}"}
    return cluster.request("POST", f"/v1/datasets/{dataset_name}/events", body, headers)


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        put_properties(cluster, "codes", {"code": "integer"})
        put_properties(cluster, "ids", {"eventId": "string"})
        sequences = {name: send_batch(cluster, name)[1]["sequence"] for name in ("codes", "ids")}
        if not IS_CONTROL:
            cluster.stop()
            cluster.binary_path = get_binary_path()
            cluster.start()
        put_properties(cluster, "later", {})
        sequences["later"] = send_batch(cluster, "later")[1]["sequence"]
        if not IS_CONTROL:
            put_properties(cluster, "later", {"eventId": "integer"})
        replies = {name: send_batch(cluster, name) for name in sequences}
        failures = {name: reply for name, reply in replies.items() if reply[1].get("sequence") != sequences[name]}
        check(not failures, f"repeats of committed batches got {failures}")


run_case(case)
