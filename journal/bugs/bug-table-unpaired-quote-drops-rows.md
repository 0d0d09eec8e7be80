# An unpaired quote dropped rows of a table

**Found by** an independent model test of public reports. Two stray quotes joined three rows into one, without an error.

**Cause.** Enclosed rows were recognised by their timestamps, which a table lacks.

**Fix.** In a table, a quoted field is an error if its first line, its last line and one between them would have the
number of fields of a row (`formats/src/text/table_csv.rs`).

**Cost.** A real value of that shape, such as a two-line address with one comma in the second of two columns, needs
`--quoting standard`. HTTP has no such option, so there it needs another format.

**Test.** `stray_quotes_do_not_join_the_rows_of_a_table`.
