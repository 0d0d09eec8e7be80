# An expired token was accepted after an override

Found by an independent model test of the fixes to access. After an outage of 90 s and `override-quorum` on a sole
survivor, a token that had expired meanwhile dropped a dataset.

**Cause.** The first [fix for wrong clocks](bug-wrong-clock-decides-token-expiry.md) bounded a node's time by the watermark, which
trails by the whole outage after an override.

**Fix.** Tokens and links use the median of the node's clock and two others, not the watermark.

**Test.** `checks/regressions/access/expired_token_accepted_after_override.py`.
