# Another table definition got the first commit of its key

**Found by** an independent model test of tables and access.

**How it showed.** A table load with a used key, another key column and other columns got 200 with `committed`.

**Cause.** `BeginTableLoad` compares only the name, and nothing once the table is gone. A `fingerprint` was refused beside
`table`.

**Fix.** The key carries a fingerprint of the definition and of the client's optional `fingerprint`, and the proposer compares
it. A key of an earlier release has none, and is compared with the stored table.

**Cost.** One linearizable read to begin a table load.

**Test.** `a_key_returns_only_the_load_of_the_same_request` in `crates/cluster/tests/data_plane/loads.rs`.
