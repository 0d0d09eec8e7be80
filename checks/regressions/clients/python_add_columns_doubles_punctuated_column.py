"""`client.load(add_columns=True)` doubles the events that `userseq load` read from a file with a column `Cost ($)`.

Steps: `userseq load` creates a dataset from a Parquet file with `User ID` and `Cost ($)`, which becomes `cost`. Python
loads the same rows with `add_columns=True`. Then `userseq load` loads a file of the next day with the same columns.
Got: a second property `Cost ($)`, and 6 events. The next day's values go to the new property, so the sum of `cost` is 12.
Expected: one property, 4 events and the sum 24. "Loading a file twice adds nothing, in whatever format" (docs/loading.md).
Cause: `_define_additions` (python/src/userseq/client.py) declares the frame's spelling, and `add_new_properties`
(crates/formats/src/infer.rs) ignores only case, spaces, `_` and `-`. The reader also tries the snake-case name, which
has no punctuation, but prefers the exact spelling once that exists (`find_property`, crates/formats/src/binding.rs).
Control: `add_columns=False`, with which the column fills `cost`.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def load_file(cluster, frame):
    frame.to_parquet(cluster.directory / "day.parquet")
    result = cluster.run_command("load", "ads", cluster.directory / "day.parquet")
    assert result.returncode == 0, result.stderr


def case():
    frame = pd.DataFrame(
        {"User ID": ["ana", "ben"], "Timestamp": "2026-11-01", "Event Type": "click", "Cost ($)": [5, 7]}
    )
    with Cluster(1) as cluster, userseq.Client(cluster.urls) as client:
        load_file(cluster, frame)
        client.load("ads", frame, add_columns=not IS_CONTROL)
        load_file(cluster, frame.assign(Timestamp="2026-11-02"))
        row = client.query("ads", userseq.Count(sum="cost")).rows[0]
        actual, expected = (list(client.get_dataset("ads").properties), row["events"], row["sum"]), (["cost"], 4, 24)
        check(actual == expected, f"the properties, event count and sum are {actual}, expected {expected}")


run_case(case)
