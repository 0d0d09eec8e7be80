# `load-add` refused parts that agree

**Found by** an independent model test of input and upgrades.
After parts with the versions `17.1` and `13.0`, one with an empty column was refused, although one `load` accepts the three files.

**Cause.** Nulls make `13.0` ambiguous only in a column without a value such as `17.1`, but no part could record that it has one.

**Fix.** Such a part records an empty reading, which settles that key for the load.

**Limit.** If both other parts come first, the second is refused, since the load is ambiguous until the part with `17.1` is added.

**Test.** `load_add_refuses_parts_that_agree`.

**Open.** `load_add_depends_on_part_order` shows the limit, and is expected to fail.
