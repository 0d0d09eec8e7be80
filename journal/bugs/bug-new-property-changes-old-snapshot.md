# A new property hid a table's column in an old snapshot

Found by an independent model test of tables and access. After the table `geo` was dropped and the property `geo.city`
added, an older snapshot grouped every event under null.

**Cause.** Names were looked up in the current schema before the snapshot's tables.

**Fix.** The tables come first. The two can clash only in a snapshot that precedes the property. The catalog's check is
unchanged, because voters replay it.

**Cost.** None.

**Test.** `a_new_property_does_not_hide_the_table_column_of_an_older_snapshot` in
`crates/cluster/tests/data_plane/snapshots.rs`.
