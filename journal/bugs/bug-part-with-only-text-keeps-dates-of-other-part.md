# `load-add` accepts a part whose text overturns the date reading of an earlier part, so the values differ from those of `load`

Found by an independent model test of the fixes of release 0.4.0.

**Result:** both parts were accepted, and `2026-03-13` was stored. One `load` of both files stores `13/03/2026`.

**Cause:** `are_dates_text` (crates/formats/src/parse/respell.rs) recorded no reading for a part that has text and no such date.

**Fix:** any text in the column records that reading, so the later of the two parts is refused. It costs one catalog entry per
text column of an open load. The same change was undone once, as part of a commit whose other half
[doubled events](bug-punctuated-names-change-property.md).

**Test:** `checks/regressions/input/part_with_only_text_keeps_dates_of_other_part.py`, and
`parts_conflict_only_if_one_overturns_a_reading_of_the_other`.
