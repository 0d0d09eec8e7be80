"""Python's `load` sends all text of a Polars struct column with every slice, so a frame of 150 MB cannot be loaded.

Steps: a Polars frame has 1.2 million events with `properties: {"url": ...}`, as `polars.read_ndjson` gives for nested JSON.
It is loaded, and its first 1,000 rows are then sent with `ingest`.
Got: both raise `too_large: the body has at least 154895984 bytes, and the limit is 134217728`. With 300,000 rows (39 MB) the load
is cut into 2,048 slices of 39 MB each, 79 GB in all.
Expected: "One atomic bulk load of any size" from "anything that exports Arrow: pandas, Polars" (docs/python.md), and "Objects and
structs are flattened" (docs/loading.md).
Cause: `convert_to_table` (python/src/userseq/_frames.py:33) casts only top-level `string_view` columns. A slice of one within a
struct keeps every data buffer, so `nbytes` never falls, `split_table` halves down to 256 rows, and each body has the whole column.
Control: `url` is a top-level column.
Needs: Polars.
"""

import polars as pl
from userseq import Client, RequestError

from harness import IS_CONTROL, Cluster, check, run_case

ROW_COUNT, BATCH_ROW_COUNT = 1_200_000, 1000


def case():
    frame = pl.select(user_id=pl.int_range(ROW_COUNT)).with_columns(
        timestamp=pl.lit(1_790_000_000),
        event_type=pl.lit("view"),
        url=pl.lit(f"https://shop.example/{'x' * 100}/") + pl.col("user_id").cast(pl.String),
    )
    if not IS_CONTROL:
        frame = frame.with_columns(properties=pl.struct("url")).drop("url")
    with Cluster(1) as cluster, Client(cluster.urls) as client:
        client.put_dataset("ads", {"url" if IS_CONTROL else "properties.url": "string"})
        problems = []
        for write, rows in [(client.load, frame), (client.ingest, frame.head(BATCH_ROW_COUNT))]:
            try:
                assert write("ads", rows).event_count == len(rows)
            except RequestError as error:
                problems.append(f"{write.__name__} of {len(rows)} rows: {error}")
        check(not problems, "; ".join(problems))


run_case(case)
