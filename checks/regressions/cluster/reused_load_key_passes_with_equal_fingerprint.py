"""A Python load that reuses an idempotency key is acknowledged and dropped if its 32-bit fingerprint equals the first one's.

Steps: load two frames of one row with one key. The second has a user whose id differs from the first by a multiple of the CRC-32
polynomial; with --control, by one bit.

Got: the first commit, and the second event is not stored.
Expected: docs/http-api.md: 409, since the input differs.

Cause: `LoadRequest::fingerprint` (crates/api/src/loads.rs) has 32 bits.
"""

import pyarrow as pa
import userseq

from harness import IS_CONTROL, Cluster, check, run_case

CRC_POLYNOMIAL = 0x1DB710641


def create_frame(user_id):
    return pa.table({"user_id": [user_id], "timestamp": ["2026-11-01"], "event_type": ["click"]})


def case():
    with Cluster(1) as cluster:
        client = userseq.Client(cluster.urls[0])
        client.load("ads", create_frame(2), idempotency_key="monday")
        frame = create_frame(2 ^ (1 if IS_CONTROL else CRC_POLYNOMIAL))
        try:
            commit = client.load("ads", frame, idempotency_key="monday")
        except userseq.RequestError as error:
            assert error.code == "conflict", error
            return
        check(False, f"the second load got {commit}")


run_case(case)
