# A flat result had no watermark

Found by an independent model test of recorded histories. A stalled cluster served CSV and links as if they were current.

**Cause.** Only the sequence of the snapshot was sent.

**Fix.** The headers `Userseq-Watermark` and `Userseq-Lag-Seconds`. A column would have changed the schema of every existing job.

**Cost.** None.

**Test.** `a_flat_result_has_its_watermark_and_lag_in_headers` in `crates/server/tests/http/queries.rs`.
