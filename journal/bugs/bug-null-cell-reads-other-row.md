# A null cell of a lookup table was filled from the row of a similar key

Found by an independent model test of the connectors, with the keys `"120.0"` and `120`.

**Cause.** One `None` stood for both a missing row and a null cell, so the search went on to other spellings.

**Fix.** Only a missing row continues it.

**Test.** `checks/regressions/input/test_null_cell_reads_other_row.py`.
