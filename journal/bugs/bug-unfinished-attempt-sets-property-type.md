# An attempt that never finishes sets the type of a property

Partly fixed. **Found by** an independent model test of the core.

**How it showed.** Attempt 1 of a part stages the price `free` into an `unknown` property, and stops. Attempt 2 finishes the part with 5 and 7,
which were committed as strings.

**Cause.** `WidenLoad` recorded types for the load, and not for the attempt.

**Fix.**

- `WidenLoad` records types by attempt, and `FinishPart` gives the load those of the winner.
- A slice is read with the types of the load, of its own attempt and of the other parts' open attempts. Without the last, interleaved parts
  with `free` and `7` would be refused. With them, such a part still keeps a type of an attempt that never finishes.
- A merge of staged files would join the types of all attempts, so it keeps slices with types that the load lacks in row sets of their own.

**Cost.** Each slice with a type that its load lacks proposes `WidenLoad`, until a part with that type finishes. A merge reads one part of each
row set twice. Neither was measured. Finishing a part is refused if a part that finished first has an incompatible type.

**What remains.** A slice is encoded when it arrives, so it keeps the type that another part's open attempt gave it. A fix would keep the
bodies of slices, and parse them again. It was not built, and would not cover `load-add`, which sends encoded slices.

**Failed attempt.** Each part was read only with its own types and those of finished parts. The script passed. But of two interleaved parts with
`free` and `5`, the second to finish was refused, although 0.3.0 accepts both, and `unfinished_part_refuses_load_add` failed. Parallel parts are
ordinary, while a commit without a begun part is rare.

**Tests.** `unfinished_attempt_sets_property_type` and `the_type_of_a_discarded_attempt_reaches_neither_merged_slices_nor_the_dataset`.
`other_part_keeps_type_of_unfinished_attempt` is expected to fail.

**Regression.** `load-add` parsed without the types of unfinished parts, and its slices were checked with them (`unfinished_part_refuses_load_add`).
The reply to a load's begin has those types again. It names no part, so a repeated `load-add` also inherits the types of its own dead attempt.
