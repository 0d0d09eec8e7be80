# A wrong link listed the voters

Found by an independent model test of the fixes to tokens and links. Without a quorum, a request without credentials got
the addresses of the voters.

**Cause.** The catalog's errors name the awaited nodes.

**Fix.** Every error of a link has the fixed message.

**Test.** `checks/regressions/access/wrong_link_lists_voters.py`.
