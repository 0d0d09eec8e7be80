# One wrong clock decided whether tokens had expired

Found by an independent model test of disks and clocks. An expired token dropped a dataset through a node with a slow
clock, and a fast clock refused valid tokens.

**Cause.** Expiry used the node's own clock.

**Fix.** Tokens and links use the median of this node's clock and two others. The first fix bounded the clock by the
watermark. A further test (`expired_token_accepted_after_override`) showed that this trails by the whole outage after an
override, so an expired token dropped a dataset.

**Test.** `checks/regressions/access/wrong_clock_decides_token_expiry.py`.
