"""The repeat of a batch that release 0.3.0 committed gets 400 after the upgrade, if an `unknown` property has only `NA`.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) commits a keyed batch with `NA` in an `unknown` property. Upgrade and repeat it. With
--control, the word is `NULL`.

Got: 400, which says that nothing was committed, although the events are stored.
Expected: the first sequence.

Cause: `NA` is now an error in an `unknown` property, in the first parse and in each one of `find_first_reply`
(crates/server/src/http/events/repeats.rs), so the key is never looked up.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def case():
    path, headers = "/v1/datasets/ads", {"Content-Type": "text/csv", "Idempotency-Key": "batch-of-monday"}
    body = f"user_id,timestamp,event_type,price\nana,2026-11-01,click,{'NULL' if IS_CONTROL else 'NA'}\n"
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        assert cluster.request("PUT", path, {"properties": {"price": "unknown"}})[0] == 200
        status, first_reply = cluster.request("POST", f"{path}/events", body, headers)
        assert status == 200
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        status, reply = cluster.request("POST", f"{path}/events", body, headers)
        check(reply.get("sequence") == first_reply["sequence"], f"expected {first_reply}, got {status} {reply}")


run_case(case)
