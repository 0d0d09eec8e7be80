"""A keyed batch of 0.3.0 with a postcode, a decimal comma and a decimal point gets 400 when it is repeated after the upgrade.

Steps: 0.3.0 commits a semicolon-delimited batch with the integer `01067`, the price `19,99` and the latitude `51.05`. Upgrade, and
repeat the request with its `Idempotency-Key`.
Got: 400, although the batch is stored.
Expected: 200 with the first sequence (docs/http-api.md, Live batches).
Cause: `list_legacy_readings` (crates/server/src/http/events/repeats.rs) accepts a leading zero only through an explicit
`decimal_separator`, under which one of the two other columns is invalid. `has_legacy_numbers` does not disable the check for codes.
Control: the latitude is `51,05`.
Needs: the release in USERSEQ_RELEASED_BIN.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

LATITUDE = "51,05" if IS_CONTROL else "51.05"
BODY = f"user_id;timestamp;event_type;postcode;price;latitude\n1;1793520000;buy;01067;19,99;{LATITUDE}\n"
HEADERS = {"Content-Type": "text/csv", "Idempotency-Key": "5f1c9a7e-batch"}


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        properties = {"postcode": "integer", "price": "decimal", "latitude": "decimal"}
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": properties})[0] == 200
        status, first_reply = cluster.request("POST", "/v1/datasets/ads/events", BODY, HEADERS)
        assert status == 200, first_reply
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", BODY, HEADERS)
        check(status == 200 and reply["sequence"] == first_reply["sequence"], f"the repeat got {status}: {reply}")


run_case(case)
