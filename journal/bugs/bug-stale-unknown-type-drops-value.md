# A node with an old schema stored a string as null

**Found by** an independent model test of the core. A briefly paused node acknowledged a CSV batch and stored its `NULL` as
null, after another node had acknowledged that the property is a `string`.

**Cause.** A body was parsed with the node's own catalog state, which was confirmed only after an error of the parser.

**Fix.** A body that has a column of an `unknown` property, or another spelling of a property's name, is read only under a
schema that the leader confirms (`cluster/src/stale_schema.rs`). Any refusal of a batch, slice, object or export is confirmed
too, and the request runs again if the schema has changed. The script first sent `NA`, which passed only because another fix
had made that word an error in an untyped column.

**Cost.** One linearizable read for each such body, and for each refusal. Other batches pay nothing.

**Test.** `a_body_is_read_with_the_schema_that_was_acknowledged_before_it_arrived`.
