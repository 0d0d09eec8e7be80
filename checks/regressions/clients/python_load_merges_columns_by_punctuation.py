"""A Python load stores a new column in another column's property if their names differ only in punctuation.

Steps: load a frame with `User ID` and `Cost ($)`, then one with `User ID` and `Cost (€)`, with `add_columns=True`.
Got: both succeed, and the dataset has one property, `cost`, whose sum adds dollars and euros. So do `Clicks` and `Clicks %`.
Expected: two properties, as with the client of 0.3.0, or an error: "Two columns that would then share a name, such as `$os` and
`os`, need `--rename`" (docs/loading.md).
Cause: `infer_new_properties` (python/src/userseq/_frames.py) now drops punctuation as the command line does, which merges such
columns of two loads too.
Control: the frames have `user_id`.
Needs: the Python client and pyarrow.
"""

import pyarrow as pa
import userseq

from harness import IS_CONTROL, Cluster, check, run_case

EVENT = {"user_id" if IS_CONTROL else "User ID": "ana", "timestamp": "2026-11-01T10:00:00Z", "event_type": "buy"}


def case():
    with Cluster(1) as cluster:
        client = userseq.Client(cluster.urls[0])
        client.load("ads", pa.Table.from_pylist([EVENT | {"Cost ($)": 5}]))
        try:
            client.load("ads", pa.Table.from_pylist([EVENT | {"Cost (€)": 7}]), add_columns=True)
        except userseq.RequestError:
            return
        properties = client.get_dataset("ads").properties
        check(len(properties) == 2, f"two columns are stored in the properties {properties}")


run_case(case)
