"""Python's `load` of an ordinary frame without ids gets 413 on a node with a small memory limit.

Steps: start a node with `--memory-limit 512MiB`. Load a frame of a million rows without `event_id`, whose `string`
property `campaign_id` is a float column, as pandas makes of integers with nulls.
Result: 413 "needs over 268435456 bytes of memory once decoded; send smaller batches". `load` has no slice size.
Expected: the load commits, as it did before second readings were budgeted.
Cause: `read_input` in crates/formats/src/body.rs reserves 150 bytes per second reading, but `split_table` in
python/src/userseq/_frames.py still sizes its slices for a budget without them, and does not split after a 413.
Control: the column has integers.
"""

import numpy as np
import pandas as pd
import userseq

from harness import IS_CONTROL, BugFound, Cluster, check, run_case

ROW_COUNT = 1_000_000


def check_load():
    numbers = np.arange(ROW_COUNT)
    campaign_ids = pd.Series(numbers % 5000).where(numbers % 20 > 0)
    frame = pd.DataFrame(
        {
            "user_id": numbers,
            "timestamp": pd.to_datetime(1790000000 + numbers % 86400, unit="s", utc=True),
            "event_type": pd.Categorical.from_codes(numbers % 2, ["click", "view"]),
            "campaign_id": campaign_ids.astype("Int64") if IS_CONTROL else campaign_ids,
        }
    )
    with Cluster(1, node_options=["--memory-limit", "512MiB"]) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {"campaign_id": "string"}})[0] == 200
        try:
            commit = userseq.Client(cluster.urls[0]).load("ads", frame)
        except userseq.RequestError as error:
            raise BugFound(f"the load was refused: {error}") from error
        check(commit.event_count == ROW_COUNT, f"the load committed {commit}")


run_case(check_load)
