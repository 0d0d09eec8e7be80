# A batch added a snake-case copy of a property

**Found by** an independent model test of input.

**How it showed.** `?add_columns=true` added an empty `cost` beside `Cost ($)`, and other currencies then merged in it. `load` and
`ingest` with `--add-columns` did the same.

**Cause.** Inference named columns without the dataset's schema, while the reader prefers a property with the column's spelling.

**Fix.** `choose_property_names` gives each inferred column the property that the reader finds for it, for files, objects and bodies.
An `unknown` property likewise takes its type from exactly the columns that fill it. The reader's order of matches is unchanged; it only
gained a last one, `cost ($)` for `Cost ($)`, where it had failed.

**Tests.** `a_column_that_fills_a_property_adds_none` in `crates/formats`, and `batch_adds_snake_case_copy_of_property`. That script
expected `load` to create `Cost ($)`, as only the undone 2bd5e1a did, and so contradicted `python_add_columns_doubles_punctuated_column`.
It now declares the property, and expects the same result.
