"""`client.load` and `userseq load` give one frame different property names.

Input: a frame with the columns `User ID`, `Timestamp`, `Event Type` and `Ad Group`, loaded into a new dataset.
Got: the property `Ad Group`, so a query for `ad_group` is a 400 error.
Expected: `ad_group`. docs/python.md refers to docs/loading.md for the rules of a frame's columns: "If a file spells a
reserved column in such a way, a dataset that it creates gets snake-case property names".
Control: `userseq load` loads the frame as Parquet.
"""

import pandas as pd
import userseq

from harness import IS_CONTROL, Cluster, check, run_case


def case():
    events = pd.DataFrame(
        {"User ID": ["ana"], "Timestamp": pd.Timestamp("2026-11-01 10:00"), "Event Type": "click", "Ad Group": "shoes"}
    )
    with Cluster() as cluster, userseq.Client(cluster.urls) as client:
        if IS_CONTROL:
            events.to_parquet(cluster.directory / "day.parquet")
            cluster.run_command("load", "ads", cluster.directory / "day.parquet").check_returncode()
        else:
            client.load("ads", events)
        property_names = list(client.get_dataset("ads").properties)
        check(property_names == ["ad_group"], f"properties are {property_names}, expected ['ad_group']")


run_case(case)
