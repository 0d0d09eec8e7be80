# A rejected row of a file decides the types of its valid rows

Open. **Found by** the search for other cases of [the same fault in streams](bug-rejected-row-types-stream-property.md), and
reproduced in a model review. 0.3.0 has it too.

**How it showed.** With `load --rejected-rows`, a repeated header line or a total such as `4 EUR` made a new numeric property a `string`.
Beside such a line, the date `13/03/2026` in a property kept its text, without a warning.

**Cause.** The survey observed each cell without validating its row.

**Failed attempt** (6ee82199, undone). The survey recognised the rows that are invalid in every reading, and took no type from them. It
could not ignore them, since a skipped row usually has the same writer: without its `3,5`, that writer's `1.250` is a fraction. An independent
model test of that fix found four regressions, three of them worse than the bug:

| script | effect of the fix |
|---|---|
| `skipped_address_decides_decimal_separator` | An IP address in a skipped row turned `1.125` into 1125. |
| `other_column_outranks_skipped_separator` | A latitude in another column turned `1.250` into 1.25. |
| `repeated_header_file_loses_rows_after_upgrade` | An unchanged nightly job skipped every row, whose dates had become ambiguous. |
| `corrected_rejected_row_is_refused` | A skipped row with the only `02134` could not be loaded once it was corrected. |

It also refused 112 of 300 random files with a skipped row that 0.3.0 had loaded.

**Tests.** `rejected_row_types_file_property` is expected to fail. Those four and `skipped_row_reload_after_upgrade` pass.
