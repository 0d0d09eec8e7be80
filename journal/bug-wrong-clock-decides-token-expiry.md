# One wrong clock decided whether tokens had expired

Found by an independent model test of disks and clocks. An expired token dropped a dataset through a node with a slow
clock, and a fast clock refused valid tokens.

**Cause.** Expiry used the node's own clock.

**Fix.** Tokens and links use the time as the voters' watermark bounds it: at least the watermark, and at most a minute
more.

**Test.** `checks/regressions/access/wrong_clock_decides_token_expiry.py`.
