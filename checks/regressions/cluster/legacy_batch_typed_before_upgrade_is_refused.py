"""The repeat of a batch of release 0.3.0 is refused if that release has since made a `string` of a property with only `NULL`.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) commits a keyed batch with `NULL` in an `unknown` property, and declares that a `string`.
Upgrade, and repeat the batch. With --control, the upgrade precedes the declaration.

Got: a refusal, as from 0.3.0 itself.
Expected: the first sequence.

Cause: 0.3.0 recorded the same for an empty cell in a `string`, after which this request must get 409
(`find_legacy_reply` in crates/server/src/http/events/repeats.rs).
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

PATH = "/v1/datasets/ads"
HEADERS = {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
REQUEST = ("POST", f"{PATH}/events", "user_id,timestamp,event_type,plan\nana,2026-11-01,click,NULL\n", HEADERS)


def put_property(cluster, property_type):
    assert cluster.request("PUT", PATH, {"properties": {"plan": property_type}})[0] == 200


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        put_property(cluster, "unknown")
        sequence = cluster.request(*REQUEST)[1]["sequence"]
        if not IS_CONTROL:
            put_property(cluster, "string")
            assert cluster.request(*REQUEST)[0] == 409
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        put_property(cluster, "string")
        status, reply = cluster.request(*REQUEST)
        check(reply.get("sequence") == sequence, f"expected sequence {sequence}, got {status} {reply}")


run_case(case)
