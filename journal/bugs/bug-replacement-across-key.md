# A replacement kept the events whose key was backfilled while it was open

**Found by** an independent model test of the core.

**How it showed.** A file of 60 clicks replaced a day of 100. Before its commit, `auction_id` was backfilled and declared as the key, and the day kept 100 clicks.

**Cause.** A replacement finds the events of its base by their identities under its own key, which the base's rows lacked.

**Fix.** Its commit is refused if the key was declared, and another load has written to its range, since it began. Matching under both keys would delete a later event that shares only an `event_id`.

**Cost.** Such a load must be sent again.

**Test.** `test_replacement_across_key.py`.
