# A damaged log segment stopped a single node for good

Found by an independent model test of the operator's tools. `abandon-data` succeeded and changed nothing, and the status
was clean.

**Cause.** A segment was lost only if it had no holder, and only nodes that were down were removed as holders.

**Fix.** `abandon-data` has every holder verify its segments, and gives up those of which no copy is intact. The status counts
a partition as unavailable if no replica has the published snapshot.

**Cost.** The command makes each holder read its segments once.

**Test.** `a_single_node_continues_without_its_damaged_segment`.
