# A batch that reuses an Idempotency-Key for other events gets 200 and is not stored, if it differs only by the string `NULL`

Found by an independent model test of the fixes of release 0.4.0.

**Result:** 200 with the first sequence.

**Cause:** `find_first_reply` (crates/server/src/http/events/repeats.rs) parses a refused batch as if the property had been
`unknown`, without checking that it was at the first commit.

**Open.** No fix has been attempted.

**Test:** `checks/regressions/cluster/reused_key_passes_with_null_word.py`, which is expected to fail.
