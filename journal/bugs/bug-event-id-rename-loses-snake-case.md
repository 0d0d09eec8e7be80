# Renaming `eventId` made a punctuated column unknown

**Found by** an independent model test of input.

**How it showed.** A file with `user_id`, `eventId` and `Cost ($)` has filled `cost`. With `--rename eventId=event_id`, which keeps the id once the
dataset has a property `eventId`, `Cost ($)` is an unknown column. A second rename loads it.

**Cause.** `ColumnNames::new` decided on snake case from the names after renames.

**Failed attempt.** 7a88d59a left the header restyled under that rename, in a dataset with such a property. An independent model test of that
commit found that a command which has always had the rename then stored a new `Clicks %` in `clicks`. A silent merge is worse than the error, so it is undone.

**No fix exists.** A command that has gained the rename and one that has always had it are the same request, and `Cost ($)` has the form of `Clicks %`.

**Tests.** `event_id_rename_loses_snake_case` is expected to fail. `event_id_rename_restyles_other_columns` and
`an_event_id_property_does_not_restyle_the_columns_beside_a_renamed_id` cover the merge.
