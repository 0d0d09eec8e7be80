"""For an hour after an upgrade, a key that release 0.3.0 recorded is compared under guessed schemas, which can err both ways.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) commits two keyed batches. One has an empty cell in a string. The other has `NULL` in five
strings and in two `unknown` properties. Upgrade, and declare those two as strings. Reuse the first key with `NULL` in place of the
empty cell, and repeat the second batch. With --control, the new build runs from the start.

Got: 200 for the reused key, and a refusal of the repeat.
Expected: 409, and the first sequence.

Cause: 0.3.0 recorded only a fingerprint of the events, so `find_legacy_reply` (crates/server/src/http/events/repeats.rs) guesses.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

PATH = "/v1/datasets/ads"


def put_properties(cluster, names, property_type):
    assert cluster.request("PUT", PATH, {"properties": dict.fromkeys(names, property_type)})[0] == 200


def send_batch(cluster, key, names, value):
    body = f"user_id,timestamp,event_type,event_id,{','.join(names)}\nana,2026-11-01,click,{key}"
    headers = {"Content-Type": "text/csv", "Idempotency-Key": key}
    return cluster.request("POST", f"{PATH}/events", body + f",{value}" * len(names) + "\n", headers)


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_BIN" if IS_CONTROL else "USERSEQ_RELEASED_BIN")) as cluster:
        put_properties(cluster, "ab", "unknown")
        put_properties(cluster, "cdefg", "string")
        assert send_batch(cluster, "reused-key", "c", "")[0] == 200
        first_sequence = send_batch(cluster, "repeated-key", "abcdefg", "NULL")[1]["sequence"]
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        put_properties(cluster, "ab", "string")
        status = send_batch(cluster, "reused-key", "c", "NULL")[0]
        sequence = send_batch(cluster, "repeated-key", "abcdefg", "NULL")[1].get("sequence")
        check(
            (status, sequence) == (409, first_sequence),
            f"expected 409 and sequence {first_sequence}, got {status} and sequence {sequence}",
        )


run_case(case)
