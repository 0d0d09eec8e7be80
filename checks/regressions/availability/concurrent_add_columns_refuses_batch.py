"""Valid batches get 400 when they add one column at the same time with types that widen to each other.

Steps: three producers send a batch with `?add_columns=true` at the same time. The new column is 1 in the first, 1.5 in the
second and null in the third. Repeat for 10 columns. The control sends the batches one after the other, in rotating order.

Got: some batches get 400, which clients must not retry, such as 'property "p1" has type integer and cannot become decimal'.
Expected: 200 for every batch. `unknown` widens to any type and `integer` to `decimal`, and a narrower type changes nothing.

Cause: `Node::put_dataset` (crates/cluster/src/node.rs) reconciles the types with a read of the catalog and proposes
`PutDataset` once. That command (crates/catalog/src/state/datasets.rs) rejects any type that differs from the present one.
"""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import IS_CONTROL, Cluster, check, run_case

COLUMN_COUNT = 10
VALUES = [1, 1.5, None]


def case():
    with Cluster() as cluster:

        def send_batch(index, column_index):
            value = VALUES[(index + column_index) % len(VALUES)]
            event = {
                "user_id": index,
                "timestamp": "2026-11-02T10:00:00Z",
                "event_type": "click",
                f"p{column_index}": value,
            }
            return cluster.request(
                "POST",
                "/v1/datasets/ads/events?add_columns=true",
                json.dumps(event),
                {"Content-Type": "application/x-ndjson"},
                index,
            )

        assert cluster.request("PUT", "/v1/datasets/ads", {})[0] == 200
        responses = []
        with ThreadPoolExecutor(1 if IS_CONTROL else 3) as executor:
            for column_index in range(COLUMN_COUNT):
                responses += executor.map(send_batch, range(3), [column_index] * 3)
        refusals = [reply for status, reply in responses if status == 400]
        check(not refusals, f"{len(refusals)} of {len(responses)} valid batches got 400, such as {refusals[:1]}")


run_case(case)
