# `userseq query` could not print an old snapshot's answer

Found by an independent model test of clients and connectors. It failed with "unknown property" after the table was replaced.

**Cause.** To render a table, the command parses the query again, and it used the newest tables.

**Fix.** If that fails, it fetches the tables of the answer's snapshot.

**Cost.** One request in that case.

**Test.** `a_table_is_part_of_the_snapshot_and_bad_ones_are_refused` in `crates/userseq/tests/commands/tables.rs`.
