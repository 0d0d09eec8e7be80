# Python resent a dictionary with every slice

Found by an independent model test of the connectors. A frame of 67 MB with a categorical column needed 92 GB of
requests.

**Cause.** A slice of a dictionary array keeps the whole dictionary, so halving went on down to 256 rows.

**Fix.** Each half keeps only the entries that it uses, also within structs. Decoding the column instead would multiply
the size of a frame with few long values.

**Test.** `test_slices_carry_only_the_dictionary_entries_that_they_use` in `python/tests/test_values.py`.
