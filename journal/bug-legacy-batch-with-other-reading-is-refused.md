# A repeated batch of 0.3.0 is refused if its numbers now read differently

Open. **Found by** an independent model test of repeats across the upgrade, in which 101 of 108 batches got their first reply.

**How it shows.** A stored batch with `1.23457E+11` in an `integer`, with `1.250` beside `12.750.000`, or with a float32 tie gets 400. So did a
repeated slice with `NA` or `007`, which has no script.

**Cause.** `list_legacy_readings` tries other options only for a body that is invalid without them, and no option accepts a spreadsheet's exponent.
No fix was tried.

**Test.** `legacy_batch_with_other_reading_is_refused` is expected to fail.
