"""`Producer.send` raises for a row of `DataFrame.iterrows`, which the client of release 0.3.0 sent.

Steps: `for _, row in frame.iterrows(): producer.send(row)`.
Got: "TypeError: Series.pop() takes 2 positional arguments but 3 were given".
Expected: the events are stored. The changelog lists no such change.
Cause: `_convert_timestamps` (python/src/userseq/_events.py) copies only an instance of `Mapping`, so `encode_event` calls `pop` on the
caller's own object. Release 0.3.0 copied it with `{**event}`.
Control: each row is converted with `to_dict`.
Needs: the Python client and pandas.
"""

import pandas
from userseq import Client

from harness import IS_CONTROL, BugFound, Cluster, check, run_case


def case():
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("shop", {})
        frame = pandas.DataFrame(
            {"user_id": ["ana", "bob"], "timestamp": "2026-11-01T10:00:00Z", "event_type": "click"}
        )
        with client.create_producer("shop") as producer:
            try:
                for _, row in frame.iterrows():
                    producer.send(row.to_dict() if IS_CONTROL else row)
            except TypeError as error:
                raise BugFound(f"send raised {error!r}") from error
            sequence = producer.flush()
        rows = client.query("shop", {"type": "count", "min_snapshot": sequence}).rows
        check(rows[0]["events"] == 2, f"the count is {rows}, expected 2 events")


run_case(case)
