"""A condition on a value that is taken from a loaded float32 column matches no event.

Input: a frame with the float32 `price` 19.99, and `Property("price").is_in(frame.price.unique())`.
Got: 0 events. The load stores 19.99, and the query sends 19.989999771118164. `eq` and `le` miss the event too.
Expected: 1 event, as pandas gives, or an error. docs/loading.md: "A float is read like its shortest spelling."
Control: the column is float64.
"""

import numpy as np
import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {
            "user_id": ["ana"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "purchase",
            "price": np.array([19.99], dtype="float64" if IS_CONTROL else "float32"),
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        try:
            matcher = userseq.Event(where=[userseq.Property("price").is_in(events["price"].unique())])
            event_count = client.query("ads", userseq.Count(matcher)).rows[0]["events"]
        except (TypeError, ValueError, userseq.RequestError):
            check(not IS_CONTROL, "the query of the control was rejected")
            return
        check(event_count == 1, f"the condition matches {event_count} events, expected 1")


run_case(case)
