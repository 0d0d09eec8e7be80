# A rejected row of a file decided the types of its valid rows

**Found by** the search for other cases of [the same fault in streams](bug-rejected-row-types-stream-property.md), and
reproduced in a model review. 0.3.0 has it too.

**How it showed.** With `load --rejected-rows`, a repeated header line or a total such as `4 EUR` made a new numeric property a `string`.
Beside such a line, the date `13/03/2026` in a property kept its text, without a warning.

**Cause.** The survey observed each cell without validating its row.

**Fix.** With that option, the survey of a text file recognises the rows that are invalid in every reading (`row_validator.rs`): by a reserved
column, a list, an oversized value, or a value that the dataset's type cannot hold. Their cells give no type, do not make dates text,
and add no NDJSON column. The error of such a row names that cause, and not the column that it has left without a type.

**What a skipped row still proves.** It usually has the same writer, as a row without a user does. Ignoring its `3,5` would silently read
that writer's `1.250` as a fraction, so it gives the separator where no valid row does. It also counts for floats as ids and labels, and
for the date order: another order would move timestamps, which the reload check cannot find.

**Limits.** A row still counts if it is skipped only for an ambiguous value, a label that has lost digits, or an unknown or repeated NDJSON key.
Parquet and Arrow declare their types.

**Cost.** The survey validates each row, which was not measured. A file without ids whose dates 0.3.0 kept as text is refused when it is loaded
again. Of 300 random files with a skipped row and mostly dates and ambiguous numbers, which 0.3.0 had loaded, 112 were refused and none duplicated an event.
One gained rows that 0.3.0 had skipped as ambiguous. A date such as `01/02/2026` beside a repeated header needs a proof of its order, as in a clean file.

**Tests.** `crates/formats/tests/formats/skipped_rows.rs`, `rejected_row_types_file_property` and `skipped_row_reload_after_upgrade`.
