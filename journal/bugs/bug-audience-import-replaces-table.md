# An imported audience replaced a table

Found by an independent model test of the clients and connectors. `audience import` dropped a table's rows and columns
without a question.

**Cause.** Only `audience save` had the check.

**Fix.** Both use it. It precedes the load, so a table that is created in between is still replaced.

**Test.** `an_imported_audience_does_not_replace_a_table` in `crates/userseq/tests/commands/restore.rs`.
