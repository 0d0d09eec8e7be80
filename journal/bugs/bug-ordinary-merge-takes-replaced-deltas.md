# The masks of a night could be removed at the lowest priority

**Found by** a tester who read the code for the causes of [failed queries after a nightly load](../node-overhead.md#nights). Its effect on queries is unmeasured.

**Cause.** The deltas that a load replaces are merged first in the stores of the share, and outside the budget. But the flush after the load also requested an ordinary
merge, which is due once the load has half of the delta's remaining rows. That claimed the same layers, in any store, and ran within the budget while it held the permit for merges.

**Fix.** An ordinary merge that has the permit gives way to the merge of replaced deltas, if that is due.

**Test.** `no_ordinary_merge_takes_the_deltas_that_a_load_has_replaced`.
