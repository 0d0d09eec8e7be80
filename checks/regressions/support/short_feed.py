"""A short live feed that tolerates back-pressure."""

import time

import pytest

from support.harness import Cluster

BATCH_COUNT = 40
BATCH_ROW_COUNT = 50


def send_short_feed(cluster: Cluster) -> int:
    """Offer 2,000 events to `ads` over four seconds. Return the sequence of the last acknowledged batch, or 0."""
    sequences = []
    for first_user in range(0, BATCH_COUNT * BATCH_ROW_COUNT, BATCH_ROW_COUNT):
        rows = "".join(f"u{first_user + index},1790000001,view\n" for index in range(BATCH_ROW_COUNT))
        body = "user_id,timestamp,event_type\n" + rows
        status, reply = cluster.request("POST", "/v1/datasets/ads/events", body, {"Content-Type": "text/csv"})
        if status not in (200, 429):
            pytest.fail(f"expected 200 or 429, got {status} {reply}")
        sequences += [reply["sequence"]] if status == 200 else []
        time.sleep(0.1)
    print(f"{len(sequences)} of {BATCH_COUNT} batches were acknowledged")
    return max(sequences, default=0)
