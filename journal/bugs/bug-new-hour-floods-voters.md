# Each new hour of a feed flooded the voters

**Found by** an independent model test of the feed, which also matched it with the leader changes on 300 machines.

**How it showed.** With 15 nodes and 3,000 keyed batches a second, no batch was acknowledged for 15 to 19 s when the timestamps entered a new hour, and the leader was deposed.

**Cause.** Until the new hour had reached its node, every batch looked up its key on all voters and proposed a command of its own. The flood delayed the change that would have ended it.

**Fix.** [The commit of the segment](bug-stale-node-skips-write-history.md) records the hours, so a batch makes no call for them.

**Cost.** A batch that is refused for its times is written to the log before the commit voids it.

**Test.** `test_new_hour_overloads_voters.py`, and `only_rows_that_change_a_history_leave_the_voters`.
