"""A float32 that has lost digits is stored as a label or an integer, and merges distinct campaigns.

Steps: `campaign` is a `string` and `creative` an `integer`. Load a frame in which both are float32, as after pandas has added
a null and `astype("float32")` has saved memory. Two users have the values 123456789 and 123456790.
Got: the load commits. Both events have the campaign "1.2345679E+8" and the creative 123456790.
Expected: an error, as for the same column as `user_id`, and for a float64 of 2^53 or more. docs/loading.md: a float that "has
lost digits ... is an error as an id, a label or an `integer`".
Cause: `format_narrow_floats` (crates/formats/src/arrow/column.rs) marks a value of 2^24 or more by writing `E+8`, but
`has_lost_digits` (parse/respell.rs) accepts exponents below 11, and `Cell::parse_number` (parse/cell.rs) values below 2^53.
Control: the columns are float64.
Needs: the Python client.
"""

import pyarrow as pa
from userseq import Client, RequestError

from harness import IS_CONTROL, Cluster, check, run_case

VALUES = [123456789, 123456790]


def case():
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        column = pa.array(map(float, VALUES), pa.float64() if IS_CONTROL else pa.float32())
        keys = {"user_id": ["ana", "ben"], "timestamp": ["2026-11-01"] * 2, "event_type": ["click"] * 2}
        problems = []
        for name, property_type in [("campaign", "string"), ("creative", "integer")]:
            client.put_dataset(name, {name: property_type})
            try:
                client.load(name, pa.table({**keys, name: column}))
            except RequestError as error:
                assert "lost digits" in error.message, error
                continue
            stored_values = sorted(map(str, client.read_events(name)[name].to_pylist()))
            if stored_values != list(map(str, VALUES)):
                problems.append(f"{VALUES} became {stored_values} in the {property_type} property")
        check(not problems, "; ".join(problems))


run_case(case)
