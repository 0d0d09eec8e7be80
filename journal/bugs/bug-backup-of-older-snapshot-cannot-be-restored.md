# A backup of an older snapshot could not be restored

Found by an independent model test of the operator's tools. Its table `geo` clashed with the property `geo.city`, which
was added after the table was dropped.

**Cause.** A backup has the snapshot's tables and the newest schema.

**Fix.** The restore omits such a property, of which the snapshot has no value. That covers the backups that exist
already.

**Test.** `a_backup_restores_although_a_column_of_its_table_has_since_become_a_property` in
`crates/userseq/tests/commands/restore.rs`.
