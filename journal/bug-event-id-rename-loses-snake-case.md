# Renaming `eventId` makes a punctuated column unknown

**Found by** an independent model test of input. Open.

**How it shows.** A file with `user_id`, `eventId` and `Cost ($)` has filled `cost`. With `--rename eventId=event_id`, which keeps the id once the
dataset has a property `eventId`, `Cost ($)` is an unknown column. A second rename loads it.

**Cause.** `ColumnNames::new` decides on snake case from the names after renames.

**Not built.** Deciding before renames would move the columns of files that were loaded with such a rename, and could double their events.

**Test.** `event_id_rename_loses_snake_case` is expected to fail.
