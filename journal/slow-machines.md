# Slow is not dead

Fixed timeouts made a slow disk look like a lost message. Syncs of 0.4 s prevented every election, and a stall of 5 s failed writes.

## Options

Only the last was built. The others were rejected by reasoning, and have no numbers.

| option | why not |
|---|---|
| Longer fixed timeouts | Every failover pays for them, and some disk is always slower. |
| Election timeouts that back off, or follow the measured sync | openraft fixes them at its start. A first stall also has no measurement. |
| One long call, guarded by probes | A single lost request then blocks its stream for a minute, although the probes succeed. Only forwarded batches do this, since they block nothing else. |
| **Keep the disk out of liveness, and let the recipient say that it is working** | Chosen. |

## The design

- Raft's core task no longer awaits a purge, or the record that the candidate of its vote has won. Neither needs to be durable. So a heartbeat takes no sync, and an election takes
  three in turn: the candidate's vote, a voter's vote, and the first entry.
- A voter that has not synced a message after a second answers `InProgress`, and the sender repeats it. Appends and votes are idempotent, so the repeat only waits for the same sync.
- A voter neither sends nor grants a pre-vote while it saves a vote, or for 450 ms afterwards. This stretches the election timeout by exactly the time of the syncs.
- A leader that can send but not receive must fall silent. openraft does that whenever the lease lapses, for 3 s, which made a pause of one second an election. Now the leader stops only while
  the calls to a majority fail, or their heartbeats take over 0.6 s, and pings them meanwhile. A ping needs neither Raft nor a disk.
- The leader tells a polling node the age of its oldest request. A request that is no older is in progress, and is neither repeated nor failed, for up to a minute.

## Numbers

In simulated time, from `voters.rs` and `slow_machines.rs` of the catalog's tests.

| | before | after |
|---|---|---|
| A commit after the leader is killed, paused or cut off; 24 seeds | 1.28 to 2.44 s | 1.28 to 2.44 s |
| The first commit of a new leader, all syncs 0.4 s | not measured; none in 3 minutes on real nodes | 2.8 to 3.3 s |
| The same, 1.5 s | | 5.8 to 6.6 s |
| The same, 4 s | | 13.4 to 13.6 s |

## Wrong guesses

An independent test of the first version found all three.

- A candidate also refused pre-votes while it awaited votes. One hung disk then blocked two healthy voters for a minute. The rule was never needed: a rival needs the pre-vote of the same slow voter.
- A segment waited a minute for a hung disk after its write to a restarting node had failed. It now waits only while no write has failed and the members are unchanged.
- The leader fell silent only when calls failed. With round trips of 0.9 to 1.35 s it had no lease, yet its heartbeats prevented every election.

## What remains

A leader accepts commands only while a majority has answered a heartbeat that it sent within the last 0.9 s. It gives way once round trips exceed 0.6 s, unless the other voters that answer are no majority. So voters that are all up and so far apart keep no leader.
