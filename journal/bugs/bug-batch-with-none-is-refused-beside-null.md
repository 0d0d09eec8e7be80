# A row with `none` is refused beside an equal row with null

Open. **Found by** an independent model test of the clients. `medium` was declared a `string`, and a user had two events without ids in one second, one with no
medium and one with `none`. The second got 400 if it came in a later batch, even in one run of `ingest`.

**Cause.** A null word was null while its property had no type, so the reload check gave it that second reading, whether or not the property was ever `unknown`.

**Failed attempt** (5d06003c, undone). The catalog recorded the properties that were a `string` when they were added, and the check skipped that
reading for them. But such a property can still get nulls that were words: from an export of another dataset, or from a load that was open while a
batch added it. An independent model test of the fix showed that a reload then doubled events silently, which is worse than a refusal.

**Tests.** `batch_with_none_is_refused_beside_null` and `ingest_refuses_rows_of_its_own_file` are expected to fail. `moved_null_word_doubles_on_reload`,
`open_load_null_word_doubles_on_reload` and `restore_keeps_reload_check_of_null_words` pass.
