"""A keyed batch that release 0.3.0 committed gets 400 when it is repeated unchanged after the upgrade.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) commits one CSV batch with `1.23457E+11` in an `integer`, and one with `1.250`
and `12.750.000` in a `decimal`. Upgrade, and repeat both with their keys.
Got: 400 for both, although they are stored. A client that corrects the first and sends it again stores its rows twice.
Expected: the first replies (docs/http-api.md: Live batches), as for a batch with `007`, which is now invalid too.
Cause: `list_legacy_readings` (crates/server/src/http/events/repeats.rs) tries other options only if the body is invalid
without them, so it misses a valid body that is now read in another way. No option accepts a spreadsheet's exponent.
Control: the values are `007` and `1.250`.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

VALUES = {"integer": ["1.23457E+11"], "decimal": ["1.250", "12.750.000"]}
CONTROL_VALUES = {"integer": ["007"], "decimal": ["1.250"]}


def send_batches(cluster):
    replies = []
    for column, values in (CONTROL_VALUES if IS_CONTROL else VALUES).items():
        body = f"user_id,timestamp,event_type,{column}\n" + "".join(f"ana,2026-11-01,buy,{value}\n" for value in values)
        headers = {"Content-Type": "text/csv", "Idempotency-Key": f"batch-of-{column}"}
        replies.append(cluster.request("POST", "/v1/datasets/ads/events", body, headers))
    return replies


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {name: name for name in VALUES}})[0] == 200
        expected = send_batches(cluster)
        assert [status for status, _ in expected] == [200, 200], expected
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        replies = send_batches(cluster)
        check(replies == expected, f"the repeats got {replies}")


run_case(case)
