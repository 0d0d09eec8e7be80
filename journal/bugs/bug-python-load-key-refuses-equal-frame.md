# A keyed Python load gets 409 for an equal frame

Found by an independent model test of the Python client.

**Result:** a frame that had passed through Parquet was refused as other input.

**Cause:** `fingerprint_table` hashes Arrow buffers, whose null slots, padding and dictionary order are not part of the values.

**Fix:** `fingerprint_values` hashes the validity and the non-null values of each column, in blocks of a fixed number of rows.
Zeroing the null slots would not have kept the fingerprints of 0.3.0, since pandas leaves NaN behind a null float. So after a 409 the
client repeats the request with the old fingerprint, which finds a load that 0.3.0 committed under the key.

**Tests:** `python/tests/test_fingerprints.py`, `test_a_key_accepts_an_equal_frame` and
`test_a_key_of_an_earlier_release_accepts_only_its_frame` in `python/tests/test_loads.py`, and
`checks/regressions/clients/python_load_key_refuses_equal_frame.py`.

**Cost:** a reused key is refused after two hashes and two requests. Decimal, binary and list columns are hashed as Python objects.
