# An impossible selector saved an empty audience

Found by an independent model test of a recorded history. A group of the wrong type or length, or a field of another
analysis, got 200.

**Cause.** Selectors were not compared with the query.

**Fix.** They are, when the query is parsed.

**Test.** `a_selector_matches_by_value_or_is_refused` in `crates/userseq/tests/commands/samples.rs`.
