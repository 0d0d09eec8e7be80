# A restore nulled a property with a similar name

Found by an independent model test of the operator's tools. If `campaignId` was added while 0.2.0 wrote a backup,
`campaign_id` was restored as null.

**Cause.** The later column was dropped by a rename, which also matches other spellings and the members of an object.

**Fix.** Every other column is renamed to itself, and an exact rename wins. That also protects `user_id` from a later
`userId`.

**Test.** `a_later_column_does_not_drop_those_with_similar_names` in `crates/backup/src/restore.rs`.
