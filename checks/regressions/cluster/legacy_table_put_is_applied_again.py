"""The repeat of a keyed `PUT` of a table that release 0.3.0 committed is applied again after the upgrade.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) puts a table with a key. Upgrade, and repeat the request. With --control, the first copy
is sent after the upgrade.

Got: a new sequence.
Expected: the first sequence (docs/http-api.md).

Cause: 0.3.0 ignored the `Idempotency-Key` of this request, and recorded nothing.
"""

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

PATH = "/v1/datasets/ads"


def put_table(cluster):
    headers = {"Content-Type": "text/csv", "Idempotency-Key": "plans-of-monday"}
    status, reply = cluster.request("PUT", f"{PATH}/tables/plans?key=user_id", "user_id,plan\nana,free\n", headers)
    assert status == 200, reply
    return reply["sequence"]


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        assert cluster.request("PUT", PATH, {})[0] == 200
        first_sequence = None if IS_CONTROL else put_table(cluster)
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        first_sequence = first_sequence or put_table(cluster)
        sequence = put_table(cluster)
        check(sequence == first_sequence, f"expected sequence {first_sequence} for the repeat, got {sequence}")


run_case(case)
