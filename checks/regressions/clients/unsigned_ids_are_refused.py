"""Hashed 64-bit user ids load as integers, but half of them cannot be erased or looked up as integers.

Steps: load a frame whose `user_id` is uint64, with an id above 2^63. Ask for that user's timeline, and pass the column to
`erase_users`. Load a frame with such a property into a new dataset.
Got: 400 "expected a string, a boolean or a 64-bit number", 400 "user_ids[0]: expected a string or an integer", and 400 "outside
the range of a decimal".
Expected: both requests work, since an id is "text or an integer, which equals its decimal spelling" (docs/loading.md). The
property becomes a `string`, as it does when `userseq load` reads the same table from Parquet.
Cause: both requests read an integer id as an i64. `_infer_property_type` (python/src/userseq/_frames.py) ignores the values.
Control: the id is below 2^63.
Needs: the Python client.
"""

import pyarrow as pa
import pyarrow.parquet
from userseq import Client, RequestError

from harness import IS_CONTROL, Cluster, check, run_case

USER_ID = 2**63 + (-5 if IS_CONTROL else 5)


def case():
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        ids = pa.array([USER_ID], pa.uint64())
        table = pa.table({"user_id": ids, "timestamp": ["2026-11-01"], "event_type": ["click"], "auction": ids})
        pyarrow.parquet.write_table(table, cluster.directory / "events.parquet")
        cluster.run_command("load", "ads", cluster.directory / "events.parquet").check_returncode()
        requests = {
            "timeline": lambda: client.query("ads", {"type": "timeline", "user_id": USER_ID}),
            "erase_users": lambda: client.erase_users("ads", ids),
            "load": lambda: client.load("copy", table),
        }
        problems = []
        for name, send_request in requests.items():
            try:
                send_request()
            except RequestError as error:
                problems.append(f"{name}: {error}")
        check(not problems, "; ".join(problems))


run_case(case)
