# A type with thousands of dimensions aborted a node

**Found by** an independent model test of SQL.

**How it showed.** `SELECT NULL::int[][]...` of 10 KB overflowed the stack of an asynchronous worker.

**Cause.** Only the depth of expressions was bounded, and the type of a result leaves the planner's large stack.

**Fix.** Tokens, chains of fields, the type names of `arrow_cast` and the type of every column of a plan have a bounded depth. The parser also stops when its stack is nearly full.

**Cost.** An array or row has at most 16 levels.

**Test.** `test_deep_array_type_ends_no_node`, `test_statement_is_refused`.
