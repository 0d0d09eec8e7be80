# With slow disks, no election finished

**Found by** an independent test of the live feed, which delayed every sync.

**How it showed.** With syncs of 0.4 s, a pause of the leader was followed by 82 terms without a commit. One slow disk beside a dead leader did the same. A purge of the
Raft log, or a pause of one second, also deposed a leader.

**Cause.** The election timers counted the time of the syncs. A leader whose lease had lapsed sent nothing for 3 s, and Raft's core task sent no heartbeat while it
awaited a sync. Each waiting request also polled all voters by itself, on the connection of the heartbeats.

**Fix.** Heartbeats never wait for a disk, and a voter starts or supports no election while it saves a vote. A node's requests share their polls, back off, and have
their own connection ([the design](../slow-machines.md)).

**Cost.** None measured on healthy disks.

**Tests.** `faults/test_slow_disks_prevent_elections.py`, `faults/test_hung_disk_blocks_election.py`, `faults/test_slow_leader_link.py`, and `slow_machines.rs` of `catalog`.
