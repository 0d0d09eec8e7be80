"""A keyed Arrow batch that release 0.3.0 committed is refused after the upgrade, if a float has two shortest spellings.

Steps: release 0.3.0 (USERSEQ_RELEASED_BIN) commits a batch with the float32 2097152.25. Upgrade, and repeat it with its key.
Got: 400, although it is stored.
Expected: the first reply (docs/http-api.md: Live batches).
Cause: 0.3.0 read 2097152.3, and this release read 2097152.2 even with `has_legacy_numbers`.
Control: the value is 2097152.5.
"""

import pyarrow

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case


def send_batch(cluster):
    costs = pyarrow.array([2097152.5 if IS_CONTROL else 2097152.25], pyarrow.float32())
    table = pyarrow.table({"user_id": ["ana"], "timestamp": ["2026-11-01"], "event_type": ["buy"], "cost": costs})
    output = pyarrow.BufferOutputStream()
    with pyarrow.ipc.new_stream(output, table.schema) as writer:
        writer.write_table(table)
    headers = {"Content-Type": "application/vnd.apache.arrow.stream", "Idempotency-Key": "batch-of-floats"}
    return cluster.request("POST", "/v1/datasets/ads/events", output.getvalue().to_pybytes(), headers)


def case():
    with Cluster(1, binary_path=get_binary_path("USERSEQ_RELEASED_BIN")) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"cost": "decimal"}})[0] == 200
        expected = send_batch(cluster)
        assert expected[0] == 200, expected
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        reply = send_batch(cluster)
        check(reply == expected, f"the repeat got {reply}")


run_case(case)
