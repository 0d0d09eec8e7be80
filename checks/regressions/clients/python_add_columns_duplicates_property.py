"""`client.load(add_columns=True)` declares a second property for a column that matches an existing one.

Input: a dataset with the property `ad_group` and two events without `event_id`. The same rows are loaded again with the
column spelled `Ad Group` and `add_columns=True`.
Got: the properties `ad_group` and `Ad Group`, and 4 events. From then on that column no longer fills `ad_group`.
Expected: one property and 2 events, as with `client.ingest(add_columns=True)` and `client.load` without the option.
docs/loading.md: "Names match whatever their case, spaces, `_` and `-`: ... `Ad Group` is the dataset's `ad_group`."
Control: `add_columns=False`.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {
            "user_id": ["ana", "ben"],
            "timestamp": pd.Timestamp("2026-11-01 10:00"),
            "event_type": "click",
            "ad_group": ["shoes", "hats"],
        }
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        client.load("ads", events)
        client.load("ads", events.rename(columns={"ad_group": "Ad Group"}), add_columns=not IS_CONTROL)
        property_names = list(client.get_dataset("ads").properties)
        event_count = client.query("ads", userseq.Count()).rows[0]["events"]
        check(
            (property_names, event_count) == (["ad_group"], 2),
            f"properties are {property_names} with {event_count} events, expected ['ad_group'] with 2",
        )


run_case(case)
