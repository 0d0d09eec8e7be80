# A frame without columns empties a table or a time range

Found by an independent model test of the Python client.

**Result:** `put_table` of `pandas.DataFrame([])` replaced a table by one without rows or columns, and `load` of it with
`replace_range` deleted the range.

**Cause:** a node accepts an empty header, since a Parquet part without rows may have none, and the client checked nothing.

**Fix:** both calls raise `ValueError` and commit nothing. A plain `load` or `ingest` of such a frame deletes nothing, and stays
accepted so that a job with an empty day keeps working. An empty frame that has its columns still empties the table or the range.

**Tests:** `test_a_frame_without_columns_replaces_nothing` in `python/tests/test_loads.py`, and
`checks/regressions/clients/frame_without_columns_empties_table.py`.
