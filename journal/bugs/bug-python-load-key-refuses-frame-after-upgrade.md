# A keyed Python load of 0.3.0 gets 409 when it is repeated after the upgrade

Found by an independent model test of the Python client.

**Result:** the repeat was refused if the pandas frame was filtered, had over a million rows, or was large and had categoricals.

**Cause:** the fallback fingerprint was not that of 0.3.0. It hashed the table after the removal of its index and of nested views,
and used the present slices, which have a row limit and trimmed dictionaries.

**Fix:** `fingerprint_table` takes the table as the frame exports it, and has the conversion and the slice limits of 0.3.0.

**Cost:** `load` keeps the exported table until it ends. That adds memory only for a stream with view columns.

**Tests:** `test_a_key_of_an_earlier_release_covers_the_index_and_its_own_slices` in `python/tests/test_loads.py`, and
`checks/regressions/clients/python_load_key_refuses_frame_after_upgrade.py`.
