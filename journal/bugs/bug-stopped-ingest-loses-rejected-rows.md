# Stopping `ingest` lost its rejected rows

Found by an independent model test of the connectors.

**Cause.** Their file was flushed at the end of the input, which a stream never reaches.

**Fix.** Each row is written at once.

**Test.** `checks/regressions/input/test_stopped_ingest_loses_rejected_rows.py`.
