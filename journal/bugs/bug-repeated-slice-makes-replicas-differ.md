# The repeat of a CSV slice leaves replicas with different events, so one snapshot has several answers

Found by an independent model test of the fixes of release 0.4.0.

**Result:** the number of events with the string `NULL` depends on the replicas that answer.

**Cause:** `add_slice` (crates/server/src/http/loads.rs) parses each copy with the current schema, so one address gets two
contents. `Selection::new` (crates/cluster/src/load/staged/selection.rs) takes each node's first copy, and the commit compares
only row counts.

**Fix:** the catalog records a 128-bit hash of each slice before any node stores it (`RecordSlice`), and refuses other content at
that address with 409. This also covers a client that sends other rows, and concurrent copies. The record has the property types of
the first parse, so a body that is refused is parsed again with those, and an unchanged repeat succeeds. Finishing a part removes its
records; a copy that is not recorded by then is not stored.

**Rejected:** fixing the schema when the load begins would read `NULL` as null after the load's own slices have typed the property,
and leaves clients free to send other rows. Comparing the replicas at the commit finds the difference only when the whole load must
be sent again, and misses a node that is down.

**Too few copies:** by reading, a slice cannot be committed with too few. Whatever the staging achieved, `assess_partition` needs the
minimum of nodes that have each fetched and synced every slice.

**Cost:** one catalog command per slice, whose time was not measured, and a second parse of a repeat after a change of the schema.

**Slices of earlier releases** (`legacy_slice_repeat_makes_replicas_differ`) have no record, and the nodes that have one may be down
when its repeat arrives. `AdmitMember`, which precedes a node's first request, therefore marks each open load without a record. Its
further slices are stored under an alias of their attempt, so no address gets two contents. Once such a slice is replicated, a second
`RecordSlice` makes every replica read the alias. With one command, a repeat that failed midway would hide the acknowledged copy.
Addresses sort by slice index before attempt, which keeps the input order (`legacy_part_keeps_input_order`). Refusing every slice of
such a load was rejected, since it would stop loads that are in no danger.

A marked load costs a second command and a catalog entry per slice, and the repeat's reading replaces that of the earlier release.
A new load is marked too if a node registers between its begin and its first record.

**Tests:** `a_repeated_slice_keeps_the_rows_of_its_first_copy` in `crates/server/tests/http/request_contents.rs`,
`crates/catalog/src/state/load_inputs.rs`, and the script `repeated_slice_makes_replicas_differ`.
