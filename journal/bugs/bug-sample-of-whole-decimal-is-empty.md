# The sample of the group 10.0 was empty

Found by an independent model test of the clients and connectors. So was its audience, with status 200.

**Cause.** The row is read back from JSON, where a whole decimal is an integer, and values were compared by variant.

**Fix.** Numbers are compared by amount.

**Test.** `a_selector_matches_by_value_or_is_refused` in `crates/userseq/tests/commands/samples.rs`.
