"""The repeat of a keyed batch of 0.3.0 gets 400 if a `string` property has a float32 of at least 2^24.

Steps: 0.3.0 commits a keyed Parquet batch whose `campaign` is the float32 123456792. Upgrade, and repeat the batch.
Got: 400, "may have lost digits", although the batch is stored.
Expected: the first `sequence`.
Cause: under `has_legacy_numbers`, `ArrowColumn::NarrowFloat` (crates/formats/src/arrow/column.rs) still yields
`Cell::InexactNumber`, so `list_legacy_readings` finds no valid reading.
Control: the value is 123456.
Needs: USERSEQ_0_3_0_BIN and pyarrow.
"""

import io

import pyarrow as pa
import pyarrow.parquet as pq

from harness import IS_CONTROL, Cluster, check, get_binary_path, run_case

HEADERS = {"Content-Type": "application/vnd.apache.parquet", "Idempotency-Key": "batch-of-release-0-3-0"}


def case():
    campaigns, body = pa.array([123456.0 if IS_CONTROL else 123456792.0], pa.float32()), io.BytesIO()
    columns = {"user_id": ["ana"], "timestamp": ["2026-11-01"], "event_type": ["click"], "campaign": campaigns}
    pq.write_table(pa.table(columns), body)
    with Cluster(1, binary_path=get_binary_path("USERSEQ_0_3_0_BIN")) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"campaign": "string"}})[0] == 200
        status, first_reply = cluster.request("POST", "/v1/datasets/ads/events", body.getvalue(), HEADERS)
        assert status == 200, first_reply
        cluster.stop()
        cluster.binary_path = get_binary_path()
        cluster.start()
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body.getvalue(), HEADERS)
        check(reply.get("sequence") == first_reply["sequence"], f"the repeat got {status}: {reply}")


run_case(case)
