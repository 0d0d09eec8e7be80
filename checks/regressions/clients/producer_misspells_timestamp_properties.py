"""The producer stores `pandas.NaT` as the text "NaT", and spells a datetime property differently from `load`.

Input: a frame whose property `installed_at` has NaT and 2026-10-30 10:00 in Europe/Berlin. One dataset gets it through
`client.load`, and another through `producer.send` of each row.
Got: `load` stores null and "2026-10-30T09:00:00Z". The producer stores "NaT" and "2026-10-30T10:00:00+01:00", so
`is_null` misses the first event, and a breakdown over live and loaded days has two groups for one instant.
Expected: the same values, or an error from the producer. docs/loading.md: "Other timestamp properties become RFC 3339
text in UTC."
Control: the second dataset gets the frame through `client.ingest`.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben"],
            "timestamp": pd.Timestamp("2026-11-01 10:00Z"),
            "event_type": "click",
            "event_id": ["1", "2"],
            "installed_at": pd.to_datetime([None, "2026-10-30 10:00"]).tz_localize("Europe/Berlin"),
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("loaded", events)
        client.put_dataset("live", {"installed_at": "string"})
        if IS_CONTROL:
            sequence = client.ingest("live", events).sequence
        else:
            try:
                with client.create_producer("live") as producer:
                    for event in events.to_dict("records"):
                        producer.send(event)
                    sequence = producer.flush()
            except (TypeError, ValueError, userseq.DeliveryError):
                return
        query = userseq.Count(breakdown=["installed_at"], min_snapshot=sequence)
        live_groups, loaded_groups = (
            [row["group"] for row in client.query(name, query).rows] for name in ("live", "loaded")
        )
        check(live_groups == loaded_groups, f"groups of installed_at are {live_groups}, expected {loaded_groups}")


run_case(case)
