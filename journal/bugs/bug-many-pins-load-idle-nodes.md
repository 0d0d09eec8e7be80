# Many pins and tables kept idle nodes busy

Seen in an independent model test: with 200 tables and thousands of pins, idle nodes used 60% of a core and one was declared down.

**Cause**, from reading the code. Once a second, each store scanned all pins of the node on a network thread to find its floor.

**Fix.** Pins are indexed by dataset and snapshot (`cluster/src/replica/pin_table.rs`), and expired ones are removed once per round. The
load was not measured again.

**Test.** `the_oldest_sequence_follows_renewals_expiry_and_removal` checks the index, not its cost.
