# Twenty nested calls never finished parsing

**Found by** an independent model test of SQL.

**How it showed.** The time doubled with each `replace(`, and neither the timeout nor a disconnect stopped it.

**Cause.** The parser tried each argument as the name in `name => value` first. Parsing ran outside the slots, the budget and the timeout.

**Fix.** A dialect of our own parses each argument once, and counts steps, because `CAST`, `INTERVAL` and joins in parentheses backtrack too. Parsing is a job like planning. See [the design](../sql-statement-bounds.md).

**Cost.** A statement on the system catalog still uses the library's dialect, so it is refused from about 15 nested calls.

**Test.** `test_nested_calls_are_answered`, `test_large_expression_is_answered`.
