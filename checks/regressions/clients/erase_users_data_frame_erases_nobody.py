"""`client.erase_users` with a one-column pandas frame succeeds and erases nobody.

Input: `client.erase_users("ads", pd.DataFrame({"user_id": ["ana"]}))`, the frame that `pd.read_csv` gives for a list of
erasure requests and that `put_table` takes for an audience.
Got: a sequence. The id that was erased is the column name "user_id", and ana keeps her event.
Expected: ana is erased, or the call raises, as it does for a `str`. docs/python.md: "Deletes the events of up to 10,000
users, and returns the sequence."
Control: the argument is the frame's column.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {"user_id": ["ana", "ben"], "timestamp": pd.Timestamp("2026-11-01 10:00"), "event_type": "click"}
    )
    requests = pd.DataFrame({"user_id": ["ana"]})
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        try:
            sequence = client.erase_users("ads", requests["user_id"] if IS_CONTROL else requests)
        except (TypeError, ValueError, userseq.RequestError):
            check(not IS_CONTROL, "erase_users rejected a Series")
            return
        user_ids = [row["user_id"] for row in client.query("ads", userseq.Users()).rows]
        check(
            user_ids == ["ben"],
            f"erase_users returned sequence {sequence}, and the users are {user_ids}, expected ['ben']",
        )


run_case(case)
