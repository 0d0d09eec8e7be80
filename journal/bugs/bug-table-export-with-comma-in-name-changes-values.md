# The mark of a table's export depended on its names

**Found by** an independent model test. With the column `Version, major`, the export's `1.10` came back as a decimal. Conversely,
another writer's `user_id,"Total Spend"` passed for an export, so its quoted numbers became strings, unlike in release 0.3.0.

**Cause.** The mark was any quoted name without a comma. Many writers quote a name with a space.

**Fix.** The [mark](bug-event-csv-export-has-formulas.md) compares how much each name needs its quotes, and the writer chooses which
name to leave unquoted. If fewer than two names can be unquoted, it adds an empty, unnamed column.

**Cost.** That column, in a table whose names all have commas or quotes, except one at most.

**Test.** `an_export_keeps_its_strings_whatever_its_column_names_are` and `quoted_numbers_of_other_writers_stay_numbers`.
