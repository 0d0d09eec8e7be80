# The workbench shifted a relative range on a node with a wrong clock

**Found by** an independent model test of the clients and connectors. The page showed 0 events for `now-1h`, and HTTP on the
same node 5.

**Cause.** The page took `watermark` plus `lag_seconds` as the time, and the lag follows the node's own clock.

**Fix.** `GET /v1/cluster/snapshot` returns the corrected `now`, and the page resolves its bounds by that. Correcting
`lag_seconds` was rejected: beside one other clock that is slow, it would hide a stall.

**Cost.** One more request per query with a relative bound.

**Test.** `crates/workbench/tests/test_clocks.py`, and the relative range in `test_marks.py`.
