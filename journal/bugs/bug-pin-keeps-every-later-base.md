# A pin kept every later base

**Found by** an independent model test of the operator's tools. After a failed backup, twelve loads that each corrected 2% took the stores to 13 times their size.

**Cause.** A pin is a floor, so the inputs of all later rewrites stay. A swap was postponed beside a pin only after a deletion.

**Fix.** While a pin or a replacement holds the floor, a store that already has 1.75 times the bytes of its visible events starts no swap. The first swap still runs, so an
ordinary backup does not delay the night's rewrite.

**Cost.** Until the pin ends, scans pay for the masks of later corrections.

**Test.** `test_failed_backup_at_most_doubles_disk_use`.
