# A voter whose log had failed still counted as in service

**Found by** the simulation, at seed 110 of a commit that changed only the shares of queries. No release had it.

**How it showed.** A voter's disk was full for a moment. The node went out of service long after the disk had room again, at the next election, which is when the cluster needed its vote.

**Cause.** Since [slow disks no longer delay heartbeats](../slow-machines.md), nothing awaits a purge or the record that a candidate has won. A failure of either ended all writes to the log, but only the next awaited write reported it.

**Fix.** The voter stops at the first failed write of its log, whoever made it.

**Test.** `the_failure_of_a_write_that_nothing_awaits_is_reported`.
