"""`erase_users` with a frame that is indexed by `user_id` erases other users if the ids are evenly spaced.

Steps:
1. Load one event for each of the users 1, 2, 501 and 907.
2. Call `erase_users` with a frame of the users 501 and 907 that has the index `user_id` and the column `ticket_count`,
   with the values 1 and 2. From pandas 3, `set_index` makes a `RangeIndex` of evenly spaced integers, so of any two.
   With --control, the frame has a third user, and the call raises `TypeError` for its two columns.

Got: the call succeeds. The users 1 and 2 are erased for good, and 501 and 907 remain.
Expected: `TypeError`, as for other ids. docs/python.md: "A pandas index is a column if it has a name."

Cause: `list_items` (python/src/userseq/_json.py) counts the Arrow columns, and pandas exports a named `RangeIndex` as
metadata only. Unlike `load` and `put_table`, it does not call `convert_index`. `Property.is_in` shares the function.
Needs: the Python packages `userseq` and `pandas`.
"""

import contextlib

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(node_count=1) as cluster:
        client = userseq.Client(cluster.urls)
        events = {"user_id": [1, 2, 501, 907], "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
        client.load("ads", pd.DataFrame(events))
        rows = [(501, 1), (907, 2), *([(911, 1)] if IS_CONTROL else [])]
        requests = pd.DataFrame(rows, columns=["user_id", "ticket_count"]).set_index("user_id")
        with contextlib.suppress(TypeError, ValueError):
            client.erase_users("ads", requests)
        user_ids = sorted(client.read_events("ads")["user_id"].to_pylist())
        check({"1", "2"} <= set(user_ids), f"after an erasure of the users 501 and 907, the dataset has {user_ids}")


run_case(case)
