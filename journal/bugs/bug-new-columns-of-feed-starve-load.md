# A load that added a column never committed while a feed added others

**Found by** an independent model test of load schemas. It is a regression of `bug-failed-write-leaves-widened-type.md`, and is in no release.

**Cause.** A run identifies a property by its index. Each column of the feed took the index of the load's new one, so every replica
sorted the load again. Also, the names were compared before the wait for the replicas, and were out of date after it.

**Fix.** Only the footer of a run has indexes. When a replica applies the load, whose indexes are then final, it opens the runs again and
renumbers their footers in memory. The manifest records the names for later opens. The names are compared again just before `CommitLoad`.

**Not chosen.** Reserving indexes at the seal leaves holes in the schema after an abort, which every reader of a schema would have to
hide. Writing new footers copies the runs while live events wait.

**Cost.** A manifest with such a run has one more field, which earlier releases cannot read. Those runs lose the columns that the
preparation had cached. The commit is still repeated if a column is added between its last two proposals.

**Tests.** `new_columns_of_feed_starve_load`, `reordered_properties_survive_a_restart_a_split_and_a_merge` and
`a_prepared_load_keeps_its_values_if_another_property_is_added_first`.
