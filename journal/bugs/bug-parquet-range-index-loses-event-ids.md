# A Parquet file loses the event ids of its RangeIndex

Open. **Found by** an independent model test of input and upgrades.
Events that were sent live and then loaded from `frame.set_index("event_id").to_parquet(path)` counted twice.

**Cause.** pandas stores evenly spaced ids as a `RangeIndex` in the schema metadata, which only the Python client read.

Reading the ids was not built. 0.3.0 stored such a file without them, so a reload would double its events, and the metadata
[does not follow a sort](bug-sorted-arrow-table-swaps-users.md).

**Failed attempt** (e35e5810, undone). Such a file was refused, with `--rename event_id=` as the way to reload it. An independent model test
showed that this option doubles the events of other files of the directory, whose ids have a gap and so a column. It also refused the repeats of
writes that 0.3.0 had committed.

**Tests.** `parquet_range_index_loses_event_ids` is expected to fail. `range_index_advice_doubles_other_files` and
`legacy_range_index_write_is_refused` pass.
