"""The sum of a `decimal` property wraps around at 1.7e26.

Steps: 19 million events with the value 2^63 - 1 in a property that is then widened to `decimal`; `count` with `sum`.
Expected: the exact sum, or 413 as docs/limits.md states.
Control: 1 million events. Needs numpy and pyarrow.
"""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT = 1_000_000 if IS_CONTROL else 19_000_000
VALUE = 2**63 - 1


def case():
    indexes = np.arange(EVENT_COUNT)
    with Cluster() as cluster:
        pq.write_table(
            pa.table(
                {
                    "user_id": indexes % 100_000,
                    "timestamp": 1_790_000_000 + indexes // 100_000,
                    "event_type": pa.DictionaryArray.from_arrays(np.zeros(EVENT_COUNT, np.int8), ["click"]),
                    "amount": np.full(EVENT_COUNT, VALUE),
                }
            ),
            cluster.directory / "events.parquet",
        )
        cluster.run_command("load", "ads", cluster.directory / "events.parquet", timeout=300).check_returncode()
        cluster.run_command("dataset", "put", "ads", "amount=decimal").check_returncode()
        status, body = cluster.query("ads", {"type": "count", "sum": "amount"})
        check(
            status == 413 or status == 200 and body["rows"][0]["sum"] == VALUE * EVENT_COUNT,
            f"expected {VALUE * EVENT_COUNT} or 413, got {status} {body.get('rows', body)}",
        )


run_case(case)
