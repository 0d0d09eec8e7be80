# CSV exports of tables had live formulas

**Found by** an independent model test of tables and access. The value `=1+1` was exported as it stood.

**Cause.** Only the handler of flat results escaped formulas, and no reader removed the escape.

**Fix.** `RowWriter` escapes names and values, and the reader of tables reverses that (`formats/src/formula.rs`). A
formula after apostrophes gets one more, so two values never share a spelling.

**Cost.** Other programs see the apostrophe, also in an id such as `-42`. The CSV export of events
[followed later](bug-event-csv-export-has-formulas.md).

**Test.** `the_csv_export_of_a_table_reads_back_unchanged`.
