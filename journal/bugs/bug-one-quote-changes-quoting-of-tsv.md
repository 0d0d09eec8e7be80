# One skipped row of a TSV file changed the values of all others

**Found by** an independent model's test of recent fixes.

**How it showed.** A short row that ended in an inch mark made every escape literal. 0.5.0 has it too.

**Cause.** One quote in an irregular line counted as proof of standard quoting.

**Fix.** Against escapes, that takes both an opening and a closing quote, as a real quoted field has.

**Test.** `test_invalid_row_changes_other_rows.py`.
