# A large lookup held its permit until the next snapshot

**Found by** an independent model test of the reload check. Beside a fast feed, a node committed 8 to 13 of 32 batches a second whose key had 2,000 stored events.

**Cause.** The second attempt of a lookup took the permit, read the last sequence again, and waited for its publication.

**Fix.** Both attempts read through the sequence of the first, which covers every commit that was acknowledged before the call.

**Test.** `large_lookup_holds_permit_until_snapshot`.
