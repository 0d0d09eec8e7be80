# Every slice of a Polars struct column has the text of the whole column

Found by an independent model test of the Python client.

**Result:** `load` of a frame of 150 MB got 413, as did `ingest` of 1,000 of its rows. A table of 80,000 one-row chunks got 413 too.

**Cause:** `convert_to_table` cast only top-level string views, and a slice of a view keeps every data buffer. `Table.nbytes`, by
which `split_table` cuts, also omits the header that each chunk is written with.

**Fix:** string and binary views are cast within structs and lists too. `encode_table` joins a table of over 64 chunks, which leaves
the boundaries of slices as they are. Chunks whose dictionaries Arrow cannot join are still sent one by one.

**Tests:** `test_a_slice_of_a_nested_column_has_only_its_own_text` and `test_small_chunks_do_not_enlarge_a_body` in
`python/tests/test_values.py`, and `checks/regressions/clients/python_load_repeats_text_of_struct.py`.

**Cost:** the cast copies the text. It also changes the fingerprint of such a frame, so repeating it with a key that 0.3.0 recorded
within the last day gets 409. The values are the same, so loading it without that key adds no events.
