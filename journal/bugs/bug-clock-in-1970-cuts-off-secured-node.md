# A clock at 1970 kept a secured node down

Found by an independent model test of disks and clocks. The node refused the certificates of all others.

**Cause.** They were valid from 1975, the library's default.

**Fix.** They are valid from 1970. The dates of the authority, which tokens embed, are not checked between nodes.

**Test.** `checks/regressions/availability/clock_in_1970_cuts_off_secured_node.py`.
