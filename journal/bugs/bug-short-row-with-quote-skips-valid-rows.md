# A stray quote in a short row made `--rejected-rows` skip 900 valid ones

**Found by** an independent model's test of recent fixes.

**How it showed.** A replacement left 100 of 1,000 events, and reported one invalid row. 0.5.0 has it too.

**Cause.** A record over several lines failed the load only if its problem was one of quotes. Here it was the number of fields.

**Fix.** No malformed record with a quote and an inner line end is skipped, whatever its problem.

**Test.** `test_stray_quote_skips_valid_rows.py`.
