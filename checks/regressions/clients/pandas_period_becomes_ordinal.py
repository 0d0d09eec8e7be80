"""A pandas column of periods is stored as their ordinals: the month 2026-11 becomes "682".

Steps: a frame has the column `month = timestamp.dt.to_period("M")`. `Client.load` creates a dataset from it.
Got: no error or warning. `month` is a `string` with the value "682", so a filter on "2026-11" matches nothing.
Expected: "2026-11", or an error that names the column: "A value is never guessed" (docs/loading.md).
Cause: pandas exports the Arrow extension type `pandas.period`, whose storage is an int64. `convert_to_table`
(python/src/userseq/_frames.py) keeps it, `_infer_property_type` declares it a `string`, and the node's `ArrowColumn` ignores the name
of the extension and reads the integers.
Control: the column is converted with `astype(str)`.
Needs: the Python client and pandas.
"""

import pandas
from userseq import Client, RequestError

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        times = pandas.to_datetime(["2026-11-01 10:00"])
        frame = pandas.DataFrame({"user_id": ["ana"], "timestamp": times, "event_type": ["click"]})
        months = frame["timestamp"].dt.to_period("M")
        try:
            client.load("shop", frame.assign(month=months.astype(str) if IS_CONTROL else months))
        except (RequestError, TypeError, ValueError) as error:
            assert "month" in str(error) and not IS_CONTROL, error
            return
        values = client.read_events("shop")["month"].to_pylist()
        check(values == ["2026-11"], f"month is stored as {values}, expected ['2026-11']")


run_case(case)
