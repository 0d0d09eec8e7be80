# `1.250` is a fraction beside `12.750.000`

Found by an independent model test of the file readers.

**Result:** in a file without semicolons or a text column of a frame, an `integer` or `decimal` property got 1.25 and 12750000.

**Cause:** the survey recorded `12.750.000` only as text, since it may be an address, but a numeric property accepts it as a number.

**Fix:** the survey also records `POINT_GROUPS`. The value still makes a new property a `string`. In a numeric property it proves
a decimal comma, as `3,5` does: for its own column, for the other numeric columns, and between parts and slices. The mirror
case, `1,250` beside `12,750,000`, was already right.

**Cost:** `1.250` needs `--decimal-separator` if only another numeric column, part or slice has such a million, or if its column
also has `0.5`. A file that an earlier release read with fractions is refused by the reload check, which knows both readings.

Standard input to `ingest` has no survey, and has [its own fix](bug-stream-reads-thousands-as-fraction.md).

**Tests:** the two tests `a_million_*` and `OVERTURNED_READINGS` in `crates/formats/tests/formats/readings.rs`, and
`checks/regressions/input/million_with_points_keeps_thousands_fractions.py`.
