# Everything after the first Arrow stream was dropped

Found by an independent model test of the clients. `cat *.arrows | userseq ingest ads` stored 100 of 300 rows, with exit code 0. Concatenated Parquet or Arrow files did the same.

**Cause.** A stream's reader ends at the first end marker, and a file's reader uses the last footer. Nothing looked at the remaining bytes.

**Fix.** Streams of one schema are read in turn, and count toward a body's memory budget. Any other remainder is an error. A file is refused if another ends between its data and its footer.

The first fix also searched the statistics for that boundary, so the value `PAR1PAR1` made a backup unrestorable (`test_magic_in_values.py`).

**Cost.** A file's offset indexes and bloom filters may be read once more at each opening.

**Tests.** `test_concatenated_arrow_streams.py` and `test_whole_inputs.py` in `checks/regressions/input`.
