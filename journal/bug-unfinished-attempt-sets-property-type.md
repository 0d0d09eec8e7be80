# An attempt that never finishes sets the type of a property

Open. **Found by** an independent model test of the core.

**How it shows.** Attempt 1 of a part stages the price `free` into an `unknown` property, and stops. Attempt 2 finishes the part with 5 and 7,
which are committed as strings.

**Cause.** `WidenLoad` records types for the load, and not for the attempt.

**Design.** It was not built.

- `WidenLoad` records types by attempt, and `FinishPart` gives the load those of the winner.
- A slice is read with the types of the load, of its own attempt and of the other parts' open attempts. Without the last, interleaved parts
  with `free` and `7` would be refused. With them, such a part still keeps a type of an attempt that never finishes.
- A merge of staged files joins the types of all attempts, so it must keep slices with types that the load lacks in row sets of their own.

**Test.** `unfinished_attempt_sets_property_type` is expected to fail.
