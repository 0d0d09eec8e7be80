# An upgrade from 0.3.0 brought back events of a recent deletion

**Found by** an independent model test of leads. 0.3.0 deleted `cost >= 1e-15`, which took the cost 0 too. After an upgrade before the next flush, 33 to 40 of those 50 events returned.

**Cause.** A deletion stores its matcher as text, and 0.4.0 changed the meaning of that text.

**Fix.** A selection records how its operands are rounded. One without that field has the meaning of 0.4.0 and 0.5.0, unless the catalog shows that no release after 0.3.0 has run:
no dataset has the scan or the mark of 0.4.0. The two releases logged the same bytes, so nothing else tells them apart.

**Limit.** A deletion that 0.4.0 committed before it began its first scan, and that is still unflushed at the next upgrade, replays as one of 0.3.0.

**Test.** `test_upgrade_keeps_result_of_recent_deletion`.
