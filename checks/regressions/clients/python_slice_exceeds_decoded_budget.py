"""The Python client cannot load a narrow data frame of a few million rows into a node with a small `--memory-limit`.

Steps: one node with `--memory-limit 500MB`. `Client.load` a frame of 2.4 million events (32-bit user ids, timestamps and a categorical
type), then `Client.put_table` a frame of 3 million user ids. `--control` uses frames of a million rows.

Got: 413 "request body: needs over 268435456 bytes of memory once decoded; send smaller batches". The caller cannot: the client cuts
the slices of a load itself. A table of 8 million 32-bit ids fails under a limit of 1 GB too.

Expected: both commit, as they did before decoded bodies had a budget.

Cause: `split_table` in `_frames.py` bounds a slice by 32 MiB and 8 Mi cells but not by rows, and the node charges 120 bytes for each
row. `MIN_DECODED_BODY_BYTES` assumes the 1,000,000 rows of a slice of the CLI.
"""

import numpy
import pandas
import userseq

from harness import IS_CONTROL, Cluster, check, run_case

EVENT_COUNT, USER_COUNT = (1_000_000, 1_000_000) if IS_CONTROL else (2_400_000, 3_000_000)


def case() -> None:
    indexes = numpy.arange(EVENT_COUNT)
    events = pandas.DataFrame(
        {
            "user_id": (indexes % 100_000).astype("int32"),
            "timestamp": pandas.to_datetime(1_780_000_000 + indexes, unit="s", utc=True),
            "event_type": pandas.Categorical.from_codes(indexes % 2, ["click", "page_view"]),
        }
    )
    users, errors = pandas.DataFrame({"user_id": numpy.arange(USER_COUNT)}), []
    with Cluster(1, node_options=["--memory-limit", "500MB"]) as cluster:
        assert cluster.request("PUT", "/v1/datasets/ads", {"properties": {}})[0] == 200
        client = userseq.Client(cluster.urls[0])
        try:
            assert client.load("ads", events).event_count == EVENT_COUNT
        except userseq.RequestError as error:
            errors.append(f"load: {error}")
        try:
            assert client.put_table("ads", "customers", users, key="user_id") == USER_COUNT
        except userseq.RequestError as error:
            errors.append(f"put_table: {error}")
    check(not errors, "; ".join(errors))


run_case(case)
