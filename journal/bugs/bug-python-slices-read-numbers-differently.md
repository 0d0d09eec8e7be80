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

## Rows of other slices

That check alone refused a frame whose rows together are unambiguous, and `01/02/2026` that only another slice settles.

**Fix:** Python first sends each slice to be surveyed. The survey so far travels in the Arrow schema metadata `userseq.survey`, and a node
joins it with that of the slice's own rows. Every staged slice carries the final one, so it is read as in a frame of one slice, on any
node and in any repeat. A request without rows first asks whether the column types need a survey.

**Cost:** a frame of several slices whose timestamp, numeric or untyped column is text is sent twice. Two million rows with text timestamps
took 2.3 to 2.8 s instead of 1.8 to 2.0 s, in three alternating runs of a development build on a busy machine.

**Tests:** `test_all_slices_of_a_frame_settle_a_number`, and `checks/regressions/clients/python_slice_ignores_rows_of_other_slices.py`.
`test_slices_do_not_read_a_number_in_two_ways` turns the survey off, as the client of 0.3.0 has none.
