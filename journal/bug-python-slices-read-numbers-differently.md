# The slices of one Python load read a number in two ways

Found by an independent model test of the Python client.

**Result:** in a frame of over a million rows, the text `1.250` of a `decimal` property was stored as 1.25 in one slice and as 1250
in another, which had `2.500,75`.

**Cause:** a node settles ambiguous text by the rows of one body, and nothing compared the bodies of a load.

**Fix:** a node lists the readings of each Arrow slice of events, as `load-add` does for a part, and records them in the load before
it stages the slice. A contradiction gets 409, and Python aborts the load. So a frame that 0.3.0 read in two ways adds no events
when it is loaded again. CSV and NDJSON slices are cut by their sender, and each still settles its own values, as do those of a table.

**Tests:** `test_slices_do_not_read_a_number_in_two_ways` in `python/tests/test_loads.py`, and
`checks/regressions/clients/python_slices_read_numbers_differently.py`.

**Cost:** a slice whose timestamp, numeric or untyped column is text is surveyed once more, and may take one more catalog proposal.

**Open:** such a frame is refused although all its rows together are unambiguous, as is `01/02/2026` that only another slice settles.
Settling them needs a first pass that sends every slice to be surveyed, and the joined survey with each slice, as a load from S3 has.
That was not attempted. `checks/regressions/clients/python_slice_ignores_rows_of_other_slices.py` is expected to fail.
