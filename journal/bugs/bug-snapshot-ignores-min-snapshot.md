# `snapshot` overrode a greater `min_snapshot`

**Found by** an independent model test of the core. The answer had status 200 and lacked the commit that the query required.

**Cause.** The coordinator ignored `min_snapshot` beside `snapshot`.

**Fix.** The parser refuses a `min_snapshot` above `snapshot`.

**Test.** `snapshot_ignores_min_snapshot`.
