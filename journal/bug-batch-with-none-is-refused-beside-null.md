# A row with `none` was refused beside an equal row with null

**Found by** an independent model test of the clients. `medium` was declared a `string`, and a user had two events without ids in one second, one with no
medium and one with `none`. The second got 400 if it came in a later batch, even in one run of `ingest`.

**Cause.** A null word was null while its property had no type, so the reload check gave it that second reading, whether or not the property was ever `unknown`.

**Fix.** The catalog records the properties that were declared as `string` when they were added, and the check skips that reading for them. A later declaration as
`unknown` changes no type and removes the record. `restore` sends one, since the events of a backup may predate its types.

**Limits.** The refusal stays where the null may be the same row: in a property that was `unknown`, or that an earlier release, a restore or a load added.
The input of a load may be an export of such rows. If such an export is loaded into declared properties, a reload of the original file counts those rows twice.

**Cost.** A field in the catalog's checkpoint, and one request in a restore.

**Tests.** `batch_with_none_is_refused_beside_null`, `ingest_refuses_rows_of_its_own_file`, `restore_keeps_reload_check_of_null_words`.
