# Two types in an untyped property stopped the consumer

Found by an independent model test of connectors.

**How it showed.** `"coupon": 10` and then `"coupon": "SAVE10"` failed every run, and no dead letter was written.

**Cause.** Each half of a failed group inferred its own type, so both messages counted as valid, and encoding them
together failed.

**Fix.** A type that one group has inferred holds for the groups after it. If another writer has set the type first, the
nodes refuse the batch, and it is parsed again under the new schema.

**Test.** `the_first_value_decides_the_type_of_an_untyped_property` in `crates/userseq/tests/commands/consume/faults.rs`.
