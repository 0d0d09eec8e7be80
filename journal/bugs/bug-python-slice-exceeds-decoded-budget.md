# Python's slices of narrow frames exceeded the budget for decoded bodies

Found by an independent model test of the fix that [introduced that budget](bug-decoded-batches-exceed-memory-limit.md). On a node
with 500 MB, `load` of 2.4 million narrow rows got 413 "send smaller batches", although the client cuts the slices itself.

**Cause.** The client bounded a slice by bytes and cells. The node charges about 120 bytes per row, and its smallest budget assumes
the million rows of the command line's slices.

**Fix.** A slice has at most a million rows. An older client can still get the 413.

**Test.** `test_a_slice_of_narrow_rows_has_at_most_a_million` in `python/tests/test_values.py`, and the script.
