"""`to_arrow`, `to_pandas` and `to_polars` raise `ArrowInvalid` if a measure is a whole number above 2^53.

Steps: two users spend 10 and 200 dollars, stored as `revenue_micros`. `Count(measures=["revenue_micros"])` gives the
`user_variance` 18050000000000000. One such group fails the whole table, and micros make small groups whole.
Got: ArrowInvalid, "Integer value 18050000000000000 is outside of the range exactly representable".
Expected: the column `user_variance_of_revenue_micros` with 1.805e16.
Cause: JSON gives a whole amount as `int`, and `_convert_value` (python/src/userseq/result.py) converts only a `Decimal`
to `float`. `mean`, `user_mean` and the `value` of an attribution take the same path.
Control: the second user spends 100 dollars, so the variance is below 2^53.
"""

import pandas as pd
import pyarrow as pa
import userseq

from harness import IS_CONTROL, BugFound, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "purchase",
            "revenue_micros": [10_000_000, 100_000_000 if IS_CONTROL else 200_000_000],
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        result = client.query("ads", userseq.Count(measures=["revenue_micros"]))
        try:
            variance = result.to_pandas()["user_variance_of_revenue_micros"][0]
        except pa.ArrowInvalid as error:
            raise BugFound(f"to_pandas raised {error!r}") from None
        check(variance == events["revenue_micros"].var(), f"the variance is {variance}")


run_case(case)
