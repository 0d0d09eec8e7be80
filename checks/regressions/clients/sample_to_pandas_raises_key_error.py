"""`to_pandas()` of a query with `sample` raises a bare `KeyError`.

Input: `Funnel(steps, sample=Sample("/users/0", rows=[{}]))`, the form in the builder table of docs/python.md.
Got: `KeyError: 'users'`, also from `to_arrow()` and `to_polars()`.
Expected: a frame with the column `user_id`, like the flat result of docs/reports.md, or the `ValueError` that `Users` gets.
Control: the funnel has no `sample`.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame({"user_id": ["ana"], "timestamp": pd.Timestamp("2026-11-01 10:00"), "event_type": "click"})
    sample = None if IS_CONTROL else userseq.Sample("/users/0", rows=[{}])
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        result = client.query("ads", userseq.Funnel([userseq.Event("click"), userseq.Event("click")], sample=sample))
        try:
            frame = result.to_pandas()
        except KeyError as error:
            check(False, f"to_pandas raised {error!r}")
        except (ValueError, userseq.UserseqError):
            return
        check(IS_CONTROL or list(frame["user_id"]) == ["ana"], f"the frame is {frame}, expected the user ana")


run_case(case)
