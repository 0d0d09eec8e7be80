# A Parquet file lost the event ids of its RangeIndex

**Found by** an independent model test of input and upgrades.
Events that were sent live and then loaded from `frame.set_index("event_id").to_parquet(path)` counted twice.

**Cause.** pandas stores evenly spaced ids as a `RangeIndex` in the schema metadata, which only the Python client read.

**Fix.** A Parquet or Arrow input whose only event id is such an index is refused, as the frame is in Python. The error names
`reset_index()`, and `--rename event_id=` for the reading of 0.3.0.

Reading the ids was not built. 0.3.0 stored such a file without them, so a reload would double its events, and the metadata
[does not follow a sort](bug-sorted-arrow-table-swaps-users.md).

**Cost.** A job that loads such files stops until it is changed. A `RangeIndex` of another name is still ignored.

**Tests.** `parquet_range_index_loses_event_ids` and `a_range_index_is_refused_only_if_it_has_the_event_ids`.
