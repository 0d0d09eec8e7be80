# A repeated batch of 0.3.0 was refused if its numbers now read differently

**Found by** an independent model test of repeats across the upgrade, in which 101 of 108 batches got their first reply.

**How it showed.** A stored batch with `1.23457E+11` in an `integer`, with `1.250` beside `12.750.000`, or with a float32 tie got 400. So did a
repeated slice with `NA` or `007`.

**Cause.** `list_legacy_readings` tried other options only for a body that is invalid without them, and no option accepts a spreadsheet's exponent.

**Fix.** It reads the body with `has_legacy_numbers`, which accepts such exponents and detects the separator by the rule of 0.3.0. Only the
fingerprint of that reading is used. Trying both separators on every body was not chosen, since a reused key could then pass with other numbers.

That reading also gives a float with two shortest spellings the one that 0.3.0 read (`ArrowColumn::with_legacy_ties`).

**Open.** The repeated slice (`legacy_slice_with_other_reading_is_refused`). No fix was tried.

**Tests.** `legacy_batch_with_other_reading_is_refused`, `legacy_batch_with_float_tie_is_refused` and `legacy_float_ties_are_read_as_by_release_0_3_0`.
