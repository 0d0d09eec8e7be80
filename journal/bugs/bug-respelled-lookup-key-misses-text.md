# A respelled lookup key missed the events that kept its text

**Found by** an independent model test of input.

**How it showed.** Events had `120.0` beside `1.10`, and the table only `120.0`, which became the key `120`. The events got no label. So did
`01/03/2026` beside `TBD` with `--date-order`, and both cases with the other text in the table.

**Cause.** Other rows decide the spelling of such a cell, and the stored keys do not show how they were read.

**Options that were not built.**

- Read `120.0` as `120` in every query. That joins the version `2.0` with `2`, also in stored tables.
- Store a row for each spelling. That changes the row count, and halves the limit on keys.
- Store the other spelling in a column. The equal rows `120` and `120.0`, which a put accepts, would conflict.
- Add a field to the table's definition. An export would lose it.

**Fix.** Inference adds a column without values, whose name records the reading. Keys, rows and formats stay as they are. A value that matches no key
otherwise is then compared under that reading. The reference engine has the same rule, since the definition changed.

**Cost.** Such a table lists and exports one more column. With it, an event whose cell was `120` matches the key `120.0`: nothing stored tells
it from a converted `120.0`. Earlier tables must be put again, and a bulk load over HTTP, which declares its columns, must declare this one.

**Tests.** `a_key_matches_the_events_that_have_its_cell_whatever_their_other_rows_are`, and `respelled_lookup_key_misses_text`.
