# A frame whose only column is an empty struct empties a table or a time range

Found by an independent model test of the Python client.

**Result:** `put_table`, and `load` with `replace_range`, accepted such a frame without rows and deleted the former rows.

**Cause:** the client [counted the top-level columns](bug-frame-without-columns-empties-table.md). A node flattens structs, so it
saw an empty header, which it accepts.

**Fix:** the client counts the flattened columns, and raises `ValueError`. A node still accepts a slice without columns.

**Test:** `test_a_frame_without_columns_replaces_nothing` in `python/tests/test_loads.py`.
