# A quoted float id named another user in an audience

**Found by** an independent model test of public reports. `"101.0"` was the user 101 in events, and `101.0` in an
audience from the same file.

**Cause.** Quotes around a float id are ignored in a row whose timestamp is quoted, and a table had no timestamp to look
at.

**Fix.** A table uses its file's timestamp column if there is one, and otherwise whether the whole header is quoted.

**Cost.** Audiences that were imported before keep their ids until they are imported again.

**Test.** `an_audience_has_the_ids_of_the_same_file_of_events`.
