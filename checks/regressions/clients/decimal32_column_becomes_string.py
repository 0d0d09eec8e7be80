"""Python makes a `decimal32` column of whole numbers a `string` property.

Steps: load a frame whose `quantity` is `decimal32(9, 0)`, as drivers can export NUMERIC(9), with the values 9 and 10.
Put a table with the same column.
Got: both are `string`, which cannot be summed, and the property's type cannot be changed.
Expected: `integer`, as with the client before e05f5f9a.
Cause: `_infer_column_type` (python/src/userseq/_frames.py:151) takes any `ArrowInvalid` of a cast to int64 for an
overflow. pyarrow 27 raises it for every `decimal32` value, even 0. A cast through `decimal128` succeeds.
Control: the column is `decimal128(9, 0)`.
"""

from decimal import Decimal

import pyarrow as pa
from userseq import Client

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    quantities = pa.array([Decimal(9), Decimal(10)], pa.decimal128(9, 0) if IS_CONTROL else pa.decimal32(9, 0))
    columns = {"user_id": ["ana", "ben"], "quantity": quantities}
    with Cluster(1) as cluster:
        client = Client(cluster.urls[0])
        client.load("ads", pa.table({**columns, "timestamp": ["2026-11-01"] * 2, "event_type": ["buy"] * 2}))
        client.put_table("ads", "crm", pa.table(columns), key="user_id")
        types = [client.get_dataset("ads").properties["quantity"], client.list_tables("ads")[0].columns["quantity"]]
        check(types == ["integer"] * 2, f"the property and the table's column have the types {types}")


run_case(case)
