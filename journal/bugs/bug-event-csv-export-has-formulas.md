# CSV exports had live formulas and lost values

**Found by** an independent model test. The export of events had `=1+1` as it stood, and its empty strings came back as null.

**Cause.** A reader could not tell an export from another file. Removing the escape or keeping `""` in all files would change the
events of other writers, and so duplicate stored ones.

**Fix.** An export's header is quoted as no other writer does it: every name but one, although another name needs its quotes no more
than that one (`formats/src/text/export_header.rs`). CSV parsers see the same names as before. Below such a header a quoted field is
a string, and loses the `'` before a formula. For events, the header must also start with the four reserved columns.

A byte-order mark was considered as the mark, but spreadsheets write one too, and Python's `csv` puts it into the first name.

**Cost.** Other programs see the apostrophe, also in an id such as `-42`. One that saves the file again drops the mark, so the
apostrophe becomes data; the reload check refuses such rows in a dataset that has the originals.

**Test.** `a_csv_export_has_no_formula_and_keeps_its_strings_without_a_schema`, `the_csv_of_another_writer_keeps_its_apostrophes_and_nulls`
and `bodies_read_back_unchanged`.
