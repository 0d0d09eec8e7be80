# Bounding what a statement takes before it runs

Execution had a budget and could be cancelled. Parsing, binding and planning had neither, and one reader could stop every node through them.

## Memory

| option | verdict |
|---|---|
| Lower the limit of 256 KiB | No. The harm comes from copies: 235 KB became gigabytes through 160 uses of one list, and 10 KB through one parameter. |
| Count allocations per thread in the allocator | Not built. It is exact, but an allocator cannot fail one statement, so the count would only be seen after the copy. Every allocation of the node would pay for it. |
| Charge estimates before each step that multiplies | Chosen: tokens, then parameters and definitions that are copied, then the plan with each use of a view or `WITH` query, then each unit's physical plan. |

The estimates are per token and per subexpression, not exact. Charges under 128 KiB are skipped while parsing, so that `ROLLBACK` and `DEALLOCATE` work on a
node without query memory; the planning slots bound their number. A rewrite that copies an operand many times must be added to `statement/tree_size.rs` or `plan/complexity.rs`.

## Time

Turning off `name => value` with an expression as the name makes nested calls linear, but is not enough: a syntax error within nested `CAST`s, a chain of
`INTERVAL`s and joins in parentheses backtrack exponentially too. So the dialect counts steps. It unwinds when they run out, because the only hook that
every `SELECT *` passes cannot return an error. The optimizer still cannot be interrupted; only the size of its input is bounded.

## Connections

The protocol library's handlers keep statements and portals without a bound, encode a whole result before sending it, and allocate for the
row count that a client asks for. Overriding each of them was as long as dispatching the eight messages ourselves.

A timeout for idle cursors would end slow exports that harm nobody. Instead they are evicted only when a reservation fails, and only beyond a quarter of the query memory.

A wrong guess: that the futures of these handlers were small without the library's boxes. They overflowed a worker's stack on the first connection, since each wrapper holds its argument twice.
