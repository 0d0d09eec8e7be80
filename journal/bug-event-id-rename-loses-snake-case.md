# Renaming `eventId` made a punctuated column unknown

**Found by** an independent model test of input.

**How it showed.** A file with `user_id`, `eventId` and `Cost ($)` has filled `cost`. With `--rename eventId=event_id`, which keeps the id once the
dataset has a property `eventId`, `Cost ($)` is an unknown column. A second rename loads it.

**Cause.** `ColumnNames::new` decided on snake case from the names after renames.

**Fix.** In a dataset with such a property, that one rename leaves the header restyled. Deciding before all renames would change the
names that `--rename userId=user_id` gives to new properties. A property with a column's exact spelling still takes precedence.

**Cost.** With that rename, new columns get snake-case names, as they do without it. In a dataset with `cost` and `cost ($)`, `Cost ($)` fills
the former, also as without it.

**Tests.** `the_rename_that_keeps_an_event_id_does_not_change_other_columns` in `crates/formats`, and `event_id_rename_loses_snake_case`.
