# A repeated load of an Arrow stream emptied its range

**Found by** an independent model test of the clients. `load(reader, replace_range=...)` was refused for a new column. The same call with
`add_columns=True` then committed no rows and deleted the day.

**Cause.** The first call reads the stream to its end, and pyarrow reports a finished reader as an empty one.

**Fix.** `read_frame`, which every call with a frame uses, remembers the readers that it has seen in a weak set, and refuses a second
read. That covers `put_table`, `ingest` and `erase_users`, and a read that failed halfway. Refusing every empty stream was rejected: a day
without events is valid input. A reader that the caller has exhausted cannot be told from an empty one.

The first version knew only pyarrow's reader. A test of the fix emptied a range with Polars' `collect_batches()`, so every iterator counts.

**Tests.** `exhausted_stream_empties_replaced_range` and `reused_polars_stream_empties_replaced_range`.
